//! What some tests need of the machine. Without it they say that they were skipped, or, if `CI` is
//! `true`, fail.

use std::io::Write;

/// Whether the test can go on. It must return if not.
#[track_caller]
pub fn have(what: &str, is_there: bool) -> bool {
    if !is_there {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this test needs {what}");
        // Written directly, so that it shows although the test passes.
        let _ = writeln!(std::io::stderr(), "SKIPPED, for want of {what}");
    }
    is_there
}

pub fn root() -> bool {
    have("root", rustix::process::geteuid().is_root())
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
