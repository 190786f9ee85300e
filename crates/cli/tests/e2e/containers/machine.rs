//! A CI machine: a shared node cache that runs as root, and containers that `runc` starts.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};

use serde_json::json;

use crate::harness::{Cluster, Running, needs, repository, wait_until};

const UNIT: &str = "deploy/trunkline-node-cache.service";
/// Enough for an overlay.
pub const FILES: u64 = 300;

/// A user of the host. Inside a container, each is user 0, with no capabilities.
#[derive(Clone, Copy)]
pub struct User(pub u32);

impl User {
    pub const ALICE: User = User(201_000);
    pub const BOB: User = User(301_000);
}

pub struct Machine {
    daemon: Option<Running>,
    pub cluster: Cluster,
    pub token: String,
    next_number: AtomicU32,
}

impl Machine {
    /// With a cluster that uses TLS, and holds [`FILES`] files at number 1.
    pub fn start() -> Option<Self> {
        if !(needs::root() && needs::programs(&["prlimit", "runc", "setpriv", "unshare"])) {
            return None;
        }
        let cluster = Cluster::with("--replicas 1 --caches 2 --tls");
        cluster.land_numbered(0..FILES);
        let created = cluster.run("token create --name ci --role land --json").json();
        let token = created["token"].as_str().unwrap().to_owned();
        fs::set_permissions(cluster.path(""), Permissions::from_mode(0o755)).unwrap();
        // The build folder may be closed to other users.
        let (built, binary) = (env!("CARGO_BIN_EXE_trunkline"), cluster.path("bin/trunkline"));
        fs::create_dir(cluster.path("bin")).unwrap();
        fs::hard_link(built, &binary).or_else(|_| fs::copy(built, &binary).map(drop)).unwrap();
        let mut machine = Machine { daemon: None, cluster, token, next_number: 0.into() };
        machine.start_daemon();
        Some(machine)
    }

    /// It has only the capabilities of its systemd unit, and namespaces of its own as in a pod.
    pub fn start_daemon(&mut self) {
        self.start_daemon_with("");
    }

    /// Also gives it these flags of `prlimit`.
    pub fn start_daemon_with(&mut self, limits: &str) {
        let unit = fs::read_to_string(repository().join(UNIT)).unwrap();
        let allowed = unit.lines().find_map(|line| line.strip_prefix("CapabilityBoundingSet="));
        let allowed = allowed.unwrap().to_lowercase().replace("cap_", ",+").replace(' ', "");
        let mut command = self.cluster.command("unshare");
        command.args(["--pid", "--kill-child", "--mount-proc", "setpriv", "--no-new-privs"]);
        command.arg(format!("--bounding-set=-all{allowed}"));
        command.arg("prlimit").args(limits.split_whitespace());
        command.args(["trunkline", "daemon", "run", "--shared", "run/socket"]);
        self.daemon = Some(Running::start(command.env_remove("TRUNKLINE_TOKEN")));
        wait_until("the daemon listens", || UnixStream::connect(self.socket()).is_ok());
        assert_eq!(self.socket().metadata().unwrap().permissions().mode() & 0o777, 0o666);
    }

    pub fn kill_daemon(&mut self) {
        self.daemon = None;
        for socket in [self.socket(), self.cluster.path("cache/node/socket")] {
            wait_until("the daemon has gone", || UnixStream::connect(&socket).is_err());
        }
    }

    /// The daemon's process, as this process sees it.
    pub fn daemon_pid(&self) -> String {
        let connection = UnixStream::connect(self.socket()).unwrap();
        let pid = rustix::net::sockopt::socket_peercred(connection).unwrap().pid;
        pid.as_raw_pid().to_string()
    }

    pub fn signal_daemon(&self, signal: &str) {
        self.cluster.shell(&format!("kill -{signal} {}", self.daemon_pid())).ok();
    }

    pub fn socket(&self) -> PathBuf {
        self.cluster.path("run/socket")
    }

    pub fn metric(&self, name: &str) -> f64 {
        let status = self.cluster.run("daemon status --daemon run/socket --json").json();
        trunkline_client::metric_value(status["metrics"].as_str().unwrap(), name).unwrap_or(0.0)
    }

    /// A new folder that belongs to the user.
    pub fn folder_of(&self, user: User) -> PathBuf {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let folder = self.cluster.path(&format!("folder{number}"));
        fs::create_dir(&folder).unwrap();
        chown(&folder, Some(user.0), Some(user.0)).unwrap();
        folder
    }

    /// Runs a bash script in `folder`, in no container. `wrapper` follows the flags of `setpriv`.
    #[track_caller]
    pub fn run_on_host(
        &self,
        User(id): User,
        folder: &Path,
        wrapper: &str,
        script: &str,
    ) -> String {
        let (token, folder) = (&self.token, folder.display());
        let job = format!(
            "export PATH=$PWD/bin:$PATH TRUNKLINE_DAEMON=$PWD/run/socket TRUNKLINE_TOKEN={token}
            export HOME=/missing TRUNKLINE_CHECKOUT_METHOD=volatile; cd {folder}
            setpriv --reuid {id} --regid {id} --clear-groups {wrapper} bash -ec '{script}'"
        );
        self.cluster.shell(&job).ok()
    }

    /// Runs a bash script in a new container, whose `/work` is a new folder.
    pub fn start_job(&self, user: User, script: &str) -> Job {
        self.start_job_in(user, self.folder_of(user), script)
    }

    /// The container has namespaces of every kind, no capabilities, no network and no certificates.
    pub fn start_job_in(&self, user: User, folder: PathBuf, script: &str) -> Job {
        let bundle = self.folder_of(user);
        let root = bundle.join("root");
        for name in ["dev", "opt", "proc", "run", "tmp", "usr", "work"] {
            fs::create_dir_all(root.join(name)).unwrap();
        }
        for name in ["bin", "lib", "lib64"] {
            symlink(Path::new("usr").join(name), root.join(name)).unwrap();
        }
        let bind = |source: &Path, place: &str, access: &str| json!({"type": "bind", "source": source, "destination": place, "options": ["rbind", access]});
        let ids = json!([{"containerID": 0, "hostID": user.0, "size": 1}]);
        let namespaces = ["user", "mount", "pid", "network", "ipc", "uts"];
        let config = json!({
            "ociVersion": "1.0.2",
            "root": {"path": "root", "readonly": true},
            "process": {
                "user": {"uid": 0, "gid": 0},
                "args": ["bash", "-euo", "pipefail", "-c", script],
                "env": ["PATH=/opt:/usr/bin", "HOME=/missing", "TRUNKLINE_DAEMON=/run/socket",
                        "TRUNKLINE_CHECKOUT_METHOD=volatile", format!("TRUNKLINE_TOKEN={}", self.token)],
                "cwd": "/work",
                "capabilities": {},
                "noNewPrivileges": true,
            },
            "mounts": [
                {"type": "proc", "source": "proc", "destination": "/proc"},
                {"type": "tmpfs", "source": "tmpfs", "destination": "/dev", "options": ["mode=755"]},
                {"type": "tmpfs", "source": "tmpfs", "destination": "/tmp", "options": ["mode=1777"]},
                bind("/usr".as_ref(), "/usr", "ro"),
                bind(&self.cluster.path("bin"), "/opt", "ro"),
                bind(&self.cluster.path("run"), "/run", "ro"),
                bind(&folder, "/work", "rw"),
            ],
            "linux": {
                "namespaces": namespaces.map(|kind| json!({"type": kind})),
                "uidMappings": ids,
                "gidMappings": ids,
            },
        });
        fs::write(bundle.join("config.json"), config.to_string()).unwrap();
        let mut command = runc(&bundle);
        command.args(["run", "job"]).stdout(Stdio::piped()).stderr(Stdio::piped());
        Job { runtime: Some(command.spawn().unwrap()), bundle, folder }
    }
}

/// It runs as the bundle's owner, and so needs no privileges either and makes no control groups.
fn runc(bundle: &Path) -> Command {
    let (mut command, owner) = (Command::new("runc"), bundle.metadata().unwrap().uid());
    command.uid(owner).gid(owner).arg("--root").arg(bundle.join("state"));
    command.current_dir(bundle).stdin(Stdio::null());
    command
}

/// A container, which is killed when this is dropped.
pub struct Job {
    runtime: Option<Child>,
    bundle: PathBuf,
    folder: PathBuf,
}

impl Job {
    /// Waits until the job has made this file in its `/work`.
    #[track_caller]
    pub fn wait_for_file(&mut self, name: &str) {
        let (file, runtime) = (self.folder.join(name), self.runtime.as_mut().unwrap());
        wait_until(name, || file.exists() || runtime.try_wait().unwrap().is_some());
        if !file.exists() {
            panic!("the job ended early: {:?}", self.runtime.take().unwrap().wait_with_output());
        }
    }

    pub fn create_file(&self, name: &str) {
        fs::write(self.folder.join(name), "").unwrap();
    }

    /// Checks that the job succeeds, and returns its output.
    #[track_caller]
    pub fn finish(mut self) -> String {
        let output = self.runtime.take().unwrap().wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Returns the folder that the job leaves behind.
    pub fn kill(self) -> PathBuf {
        self.folder.clone()
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if let Some(mut runtime) = self.runtime.take() {
            let _ = runc(&self.bundle).args(["kill", "job", "KILL"]).status();
            let _ = runtime.wait();
        }
    }
}
