//! Faults on the links of chosen processes, by nftables, in a network namespace of the test's own.
//!
//! All are on loopback, so a process is known by the group that it was started in.

use std::process::Command;

use super::{Sandbox, needs};

const MARK: &str = "TRUNKLINE_TEST_HAS_OWN_NETWORK";

/// The right to change the rules, which only a test in its own namespace has.
pub struct Network(());

/// Whatever was started through [`Host::run`], and its children.
#[derive(Clone, Copy)]
pub struct Host(pub u32);

impl Host {
    /// Runs a script there.
    pub fn run(self, sandbox: &Sandbox, script: &str) -> super::Run {
        let mut command = sandbox.command("setpriv");
        command.args([&format!("--regid={}", self.0), "--clear-groups", "bash", "-ec", script]);
        sandbox.finish(&mut command)
    }

    /// Matches the packets that it sends.
    pub fn sent(self) -> String {
        format!("meta mark {}", self.0)
    }

    /// Matches what is sent to it, but for the first packet of a connection that it has not opened.
    pub fn received(self) -> String {
        format!("ct mark {0} meta mark != {0}", self.0)
    }
}

impl Network {
    /// Runs the calling test again in a namespace, and `test` only there.
    pub fn with(test: impl FnOnce(&Network)) {
        if std::env::var_os(MARK).is_some() {
            run("ip link set lo mtu 1500 up");
            run("nft add table ip faults");
            for hook in ["input", "output"] {
                run(&format!(
                    "nft 'add chain faults {hook} {{ type filter hook {hook} priority 0; }}'"
                ));
            }
            test(&Network(()));
        } else if needs::root() && needs::programs(&["ip", "nft", "setpriv", "tc", "unshare"]) {
            let name = std::thread::current().name().unwrap().to_owned();
            let mut again = Command::new("unshare");
            again.arg("--net").arg(std::env::current_exe().unwrap()).args(["--exact", &name]);
            let output =
                again.env(MARK, "1").stderr(std::process::Stdio::inherit()).output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            assert!(output.status.success() && said.contains(" 1 passed"), "{said}");
        }
    }

    /// A new host, by a number from 1 to 9.
    pub fn host(&self, number: u32) -> Host {
        let id = 7400 + number;
        run(&format!(
            "nft add rule faults output meta skgid {id} meta mark set {id} ct mark set {id}"
        ));
        Host(id)
    }

    /// Drops what matches any of these, as it arrives: its sender is not told.
    pub fn drop(&self, matches: &[String]) {
        matches.iter().for_each(|packets| {
            run(&format!("nft 'add rule faults input {packets} counter drop'"))
        });
    }

    /// Whether each of those has dropped a packet.
    pub fn has_dropped(&self) -> bool {
        let rules = Command::new("nft").args(["list chain faults input"]).output().unwrap().stdout;
        let rules = String::from_utf8(rules).unwrap();
        rules.contains("counter packets") && !rules.contains("counter packets 0 ")
    }

    /// Makes all processes share one link of this rate. Packets wait in its queue for up to 100 ms.
    pub fn narrow(&self, mbit_per_s: u32) {
        run(&format!(
            "tc qdisc replace dev lo root tbf rate {mbit_per_s}mbit burst 16k latency 100ms"
        ));
    }

    pub fn heal(&self) {
        run("nft flush chain faults input");
    }
}

#[track_caller]
fn run(script: &str) {
    assert!(Command::new("sh").args(["-c", script]).status().unwrap().success(), "{script}");
}
