//! Signing in at a real OpenID Connect provider on loopback, which `scripts/tools` installs.

mod approvals;
mod people;
mod quirks;
mod waiting_submits;
mod workloads;

use std::path::PathBuf;
use std::process::Stdio;

use crate::harness::{Cluster, Running, Sandbox, needs, repository};

const PROVIDER_PORT: u16 = 38;

fn script(name: &str) -> PathBuf {
    repository().join("crates/cli/tests/e2e/sign_in").join(name)
}

fn issuer(sandbox: &Sandbox) -> String {
    format!("http://127.0.0.1:{}", sandbox.port(PROVIDER_PORT))
}

/// Starts the provider with new keys. `None` if the test must be skipped.
fn start_provider(sandbox: &Sandbox) -> Option<Running> {
    let packages = needs::tool_folder("identity_provider");
    needs::have("the package oidc-provider", packages.join("node_modules").exists())
        .then_some(())?;
    let mut node = sandbox.command("node");
    node.arg(script("provider.mjs")).arg(packages).arg(sandbox.port(PROVIDER_PORT).to_string());
    let provider = Running::start(node.stderr(Stdio::null()));
    assert_eq!(provider.next_line(), "listening");
    Some(provider)
}

/// A provider, and a cluster with these `settings`, in which `ISSUER` stands for that provider.
fn start(settings: &str, flags: &str) -> Option<(Cluster, Running)> {
    let (sandbox, provider) = sandbox_with_provider(settings)?;
    Some((Cluster::in_sandbox(sandbox, &format!("--sign-in sign-in.toml {flags}")), provider))
}

fn sandbox_with_provider(settings: &str) -> Option<(Sandbox, Running)> {
    let mut sandbox = Sandbox::new();
    sandbox.set_variable("TRUNKLINE_LOG", "trace");
    sandbox.set_variable("BROWSER", script("browser.sh").display());
    sandbox.write("secret", "client-secret-of-the-test\r\n");
    sandbox.write("sign-in.toml", settings.replace("ISSUER", &format!("{:?}", issuer(&sandbox))));
    let provider = start_provider(&sandbox)?;
    Some((sandbox, provider))
}

#[track_caller]
fn expect_text(shown: impl ToString, expected: &str) {
    let shown = shown.to_string();
    assert!(shown.contains(expected), "{expected:?} is not in:\n{shown}");
}
