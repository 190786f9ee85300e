//! The checks of `git fsck` on the texts of `.gitmodules` and `.gitattributes` files.
//!
//! A clone that checks what it receives refuses a whole history for one such file, even after the
//! file was deleted. These rules apply only to new lands, so unlike the rest of this crate they may
//! follow Git as it changes.

mod config;
mod url;

use trunkline_model::CheckedByGit;

use crate::Malformed;

/// The largest `.gitmodules` or `.gitattributes` file. It is checked in memory as a whole.
pub const CHECKED_FILE_BYTES_MAX: u64 = 16 << 20;
/// Git refuses a longer line of attributes.
const ATTRIBUTE_LINE_BYTES_MAX: usize = 2047;

/// Refuses a file that is too large to be checked.
pub fn check_size(size_bytes: u64) -> Result<(), Malformed> {
    match size_bytes <= CHECKED_FILE_BYTES_MAX {
        true => Ok(()),
        false => Err(Malformed(format!("it has over {} MiB", CHECKED_FILE_BYTES_MAX >> 20))),
    }
}

/// Fails if `git fsck` would refuse a file of this kind with this text.
pub fn check_text(kind: CheckedByGit, text: &[u8]) -> Result<(), Malformed> {
    check_size(text.len() as u64)?;
    match kind {
        CheckedByGit::Attributes => check_attributes(text),
        CheckedByGit::Modules => check_submodules(text),
    }
}

/// Git keeps names and values as C strings.
fn before_nul(bytes: &[u8]) -> &[u8] {
    bytes.split(|byte| *byte == 0).next().unwrap_or_default()
}

fn check_attributes(text: &[u8]) -> Result<(), Malformed> {
    let mut lines = before_nul(text).split(|byte| *byte == b'\n');
    match lines.position(|line| line.len() > ATTRIBUTE_LINE_BYTES_MAX) {
        None => Ok(()),
        Some(index) => {
            Err(Malformed(format!("line {} has over {ATTRIBUTE_LINE_BYTES_MAX} bytes", index + 1)))
        }
    }
}

fn check_submodules(text: &[u8]) -> Result<(), Malformed> {
    config::settings(text).try_for_each(check_submodule_setting)?;
    // Where C's `char` is signed, Git takes the byte 0xff for the end of a line.
    let other_reading = Vec::from_iter(text.iter().map(|it| if *it == 0xff { b'\n' } else { *it }));
    config::settings(&other_reading).try_for_each(check_submodule_setting)
}

fn check_submodule_setting(setting: config::Setting) -> Result<(), Malformed> {
    let config::Setting { submodule, key, value } = setting;
    let problem = match (&key[..], before_nul(&value)) {
        _ if submodule.is_unsafe => "a name that is empty or leaves its folder",
        (b"url", url) if !url::is_safe(url) => "a URL that is unsafe or malformed",
        (b"path", [b'-', ..]) => "a path that starts with `-`",
        (b"update", [b'!', ..]) => "a command as its way to update",
        _ => return Ok(()),
    };
    Err(Malformed(format!("the submodule {:?} has {problem}", submodule.shown)))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn git_accepts(name: &str, text: &[u8]) -> bool {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("text"), text).unwrap();
        let script = format!(
            "git init -q; blob=$(git hash-object -w text)
             printf '100644 blob %s\\t{name}' $blob | git mktree; git fsck --strict || exit 9"
        );
        let mut bash = Command::new("bash");
        bash.args(["-ec", &script]).env("GIT_CONFIG_GLOBAL", "/dev/null").current_dir(&folder);
        let code = bash.output().unwrap().status.code();
        assert!(matches!(code, Some(0 | 9)), "{code:?}");
        code == Some(0)
    }

    /// Older versions of Git know fewer rules, so Git need not refuse all that is refused here.
    #[track_caller]
    fn expect(kind: CheckedByGit, text: &str, is_accepted: bool) {
        assert_eq!(check_text(kind, text.as_bytes()).is_ok(), is_accepted, "{text:.200}");
        let name = if kind == CheckedByGit::Modules { ".gitmodules" } else { ".gitattributes" };
        assert!(!is_accepted || git_accepts(name, text.as_bytes()), "Git refuses {text:.200}");
    }

    #[test]
    fn submodules_are_refused_however_the_setting_is_spelt() {
        let refused = [
            "[submodule \"x\"]\n\turl = -oProxyCommand=evil\n",
            "[SubModule.x] URL=\"\"-u",
            "[submodule \"x\"]\r\nurl = \\\r\n-u ; why",
            "[submodule \"x.url\0\"]\nother = -u",
            "[submodule \"x\"]\npath = -p",
            "[submodule \"x\"]\nupdate = !run",
            "[submodule \"a/../b\"]\nflag",
            "[submodule \"a\\\\.\\.\"]\npath = p",
            "[submodule \"\"]\npath = p",
            "[submodule \"x\"]\nurl = -u\n<<<<<<< conflict\n",
        ];
        refused.iter().for_each(|text| expect(CheckedByGit::Modules, text, false));
        let two_lines = b"[submodule \"x\"]\nnote = a\xffurl = -u";
        assert!(check_text(CheckedByGit::Modules, two_lines).is_err());
        let accepted = [
            "",
            "not a configuration [",
            "[other \"..\"]\nurl = -u\n[submodule]\nurl = -u",
            "[submodule \"a..b\"]\n# url = -u\npath = \" -p\"\nupdate = rebase",
            "[submodule \"x\"]\nnote = a\\\nurl = -u",
        ];
        accepted.iter().for_each(|text| expect(CheckedByGit::Modules, text, true));
    }

    #[test]
    fn the_urls_of_submodules_are_judged_as_git_judges_them() {
        let refused = "./a%0ab ../:x .././/x git://h/%0A https:// https:///p https://u@/p http::x \
            https://h:0/ https://h:x/ https://h:65536 https://h%20/ https://h/%zz https://h/a/../.. \
            https://h/%2e%2E https://u%0a@h/ ftp://h/?%0a https://h/a\\\\nb%";
        let accepted = "../sibling.git ./a git@host:a/b.git ssh://git@host/a git://h/a /abs a%0a \
            https://user:pa%20ss@my_host.example:8443/a/../b.git?x=.. https://[::1]/a https://h: \
            http::https://h/a";
        for (urls, is_accepted) in [(refused, false), (accepted, true)] {
            for url in urls.split(' ') {
                let text = format!("[submodule \"x\"]\nurl = {url}\n");
                expect(CheckedByGit::Modules, &text, is_accepted);
            }
        }
    }

    #[test]
    fn a_line_of_attributes_has_a_limit() {
        for (bytes, is_accepted) in [(2047, true), (2048, false)] {
            expect(CheckedByGit::Attributes, &format!("a\n{}\n", "x".repeat(bytes)), is_accepted);
        }
    }
}
