//! What some tests need of the machine. Without it they say that they were skipped, or, if `CI` is
//! `true`, fail.

use std::io::Write;

/// Whether the test can go on. It must return if not.
#[track_caller]
pub fn have(what: &str, is_there: bool) -> bool {
    have_for("all or part of", what, is_there)
}

#[track_caller]
fn have_for(part: &str, what: &str, is_there: bool) -> bool {
    if !is_there {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this test needs {what}");
        let test = std::thread::current().name().unwrap_or_default().to_owned();
        let line = format!("SKIPPED {part} {test}, for want of {what}\n");
        // Not printed, which would be hidden when the test passes. `scripts/test` shows the file.
        let mut list: Box<dyn Write> = match std::env::var_os("SKIPPED_TESTS_FILE") {
            Some(path) => Box::new(std::fs::File::options().append(true).open(path).unwrap()),
            None => Box::new(std::io::stderr()),
        };
        list.write_all(line.as_bytes()).unwrap();
    }
    is_there
}

pub fn root() -> bool {
    have("root", rustix::process::geteuid().is_root())
}

/// For a test that goes on with the other kinds of working copy.
pub fn overlays() -> bool {
    have_for("overlays in", "root", rustix::process::geteuid().is_root())
}

pub fn fuse() -> bool {
    let can_open = std::fs::File::options().read(true).write(true).open("/dev/fuse").is_ok();
    have("/dev/fuse", can_open)
        && (rustix::process::geteuid().is_root() || programs(&["fusermount3"]))
}

pub fn programs(names: &[&str]) -> bool {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let is_there = |name| std::env::split_paths(&path).any(|folder| folder.join(name).is_file());
    names.iter().all(|name| have(name, is_there(name)))
}

/// The folder that `scripts/packages.sh` keeps in this variable. A sandbox has a home of its own, so
/// the folder is looked up outside it.
pub fn tool_folder(variable: &str) -> std::path::PathBuf {
    let find =
        format!("source '{}/scripts/packages.sh'; echo ${variable}", super::repository().display());
    let folder = std::process::Command::new("bash").args(["-c", &find]).output().unwrap().stdout;
    String::from_utf8(folder).unwrap().trim().into()
}
