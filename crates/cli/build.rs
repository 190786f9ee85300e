//! Gives `--version` the commit that the program is built from.

use std::process::Command;

/// Runs Git on the project's own repository, and not on one that happens to enclose a source archive.
fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--git-dir=../../.git").args(arguments).output().ok()?;
    let text = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| text.trim().to_owned())
}

fn main() {
    let commit = git(&["rev-parse", "--short=8", "HEAD"]).unwrap_or_else(|| "unknown".into());
    println!("cargo::rustc-env=TRUNKLINE_COMMIT={commit}");
    // Git appends to this file whenever `HEAD` names another commit.
    let reflog = git(&["rev-parse", "--git-path", "logs/HEAD"]);
    println!("cargo::rerun-if-changed={}", reflog.as_deref().unwrap_or("build.rs"));
}
