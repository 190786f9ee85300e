//! A folder, an environment and a block of ports that belong to one test.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, Write};
use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use super::Run;

const BINARY: &str = env!("CARGO_BIN_EXE_trunkline");
const PORTS_FIRST: u16 = 20_000;
const PORTS_IN_BLOCK: u16 = 40;
const BLOCK_COUNT: u16 = 300;

/// Clusters go directly beneath it, and node caches in folders named `cache*`: that is where the
/// clean-up looks for processes.
pub struct Sandbox {
    root: PathBuf,
    program: PathBuf,
    variables: Vec<(String, String)>,
    first_port: u16,
    _ports_lock: UnixListener,
    janitor: Child,
}

impl Sandbox {
    pub fn new() -> Self {
        let root = tempfile::Builder::new().prefix("trunkline-").tempdir().unwrap().keep();
        let root = root.canonicalize().unwrap();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", include_str!("janitor.sh"), "janitor"]).arg(&root).arg(BINARY);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        let (first_port, _ports_lock) = reserve_ports();
        let janitor = janitor.spawn().unwrap();
        let mut sandbox = Sandbox {
            root,
            program: PathBuf::new(),
            variables: Vec::new(),
            first_port,
            _ports_lock,
            janitor,
        };
        sandbox.set_variable("HOME", sandbox.path("home").display());
        sandbox.set_variable("TRUNKLINE_CACHE_DIR", sandbox.path("cache").display());
        sandbox.use_program(Path::new(BINARY));
        sandbox
    }

    /// Makes this binary the `trunkline` of every later command and script.
    pub fn use_program(&mut self, program: &Path) {
        let folder = program.parent().unwrap().display();
        self.set_variable("PATH", format!("{folder}:{}", std::env::var("PATH").unwrap()));
        self.program = program.to_owned();
    }

    /// The absolute form of a path in the sandbox.
    pub fn path(&self, relative: &str) -> PathBuf {
        self.root.join(relative)
    }

    /// One of the 40 ports that no other test uses, even while nothing listens on it.
    pub fn port(&self, index: u16) -> u16 {
        assert!(index < PORTS_IN_BLOCK);
        self.first_port + index
    }

    /// Sets an environment variable for every later command.
    pub fn set_variable(&mut self, name: &str, value: impl ToString) {
        self.variables.push((name.to_owned(), value.to_string()));
    }

    /// Writes a file, and the folders above it.
    pub fn write(&self, relative: &str, content: impl AsRef<[u8]>) {
        let path = self.path(relative);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    #[track_caller]
    pub fn read(&self, relative: &str) -> String {
        fs::read_to_string(self.path(relative)).unwrap_or_else(|e| panic!("{relative}: {e}"))
    }

    /// Any program, in the sandbox's folder and environment. `trunkline` is on its PATH.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        let inherited = std::env::vars().map(|(name, _)| name);
        for name in
            inherited.filter(|name| name.starts_with("TRUNKLINE_") || name.starts_with("XDG_"))
        {
            command.env_remove(name);
        }
        command.envs(self.variables.iter().cloned()).current_dir(&self.root).stdin(Stdio::null());
        command
    }

    /// `trunkline` with these arguments, split as a shell would, not yet started.
    pub fn trunkline(&self, arguments: &str) -> Command {
        let mut command = self.command(&self.program);
        command.args(shlex::split(arguments).expect("balanced quotes"));
        command
    }

    /// Runs `trunkline` with these arguments.
    pub fn run(&self, arguments: &str) -> Run {
        self.finish(&mut self.trunkline(arguments))
    }

    /// Runs `trunkline` in a folder of the sandbox, such as a working copy.
    pub fn run_in(&self, folder: &str, arguments: &str) -> Run {
        self.finish(self.trunkline(arguments).current_dir(self.path(folder)))
    }

    /// Runs a bash script that stops at its first failure.
    pub fn shell(&self, script: &str) -> Run {
        self.finish(self.command("bash").args(["-euo", "pipefail", "-c", script]))
    }

    /// Runs a command to its end. Transcripts show the sandbox as `$ROOT` and ports as `$PORT+n`.
    pub fn finish(&self, command: &mut Command) -> Run {
        let mut masks = vec![(self.root.display().to_string(), "$ROOT".to_owned())];
        // Only where a port is meant: the mode 120000 holds one too.
        for (index, before) in (0..PORTS_IN_BLOCK).flat_map(|n| [(n, "127.0.0.1:"), (n, "port ")]) {
            masks.push((format!("{before}{}", self.port(index)), format!("{before}$PORT+{index}")));
        }
        Run::of(command, masks)
    }

    fn print_logs(&self) {
        let script = "find . -xdev -maxdepth 3 -name '*.log' -exec tail -v -n 25 {} +";
        let _ = io::stderr().write_all(&self.shell(script).output.stdout);
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        // Waiting closes its input, which is its cue.
        let _ = self.janitor.wait();
    }
}

/// A block of ports below those of outgoing connections, locked against all other tests. The lock
/// is an abstract socket, which like a port is the same for every user of the machine.
fn reserve_ports() -> (u16, UnixListener) {
    let try_block = |block: u16| {
        let first = PORTS_FIRST + block * PORTS_IN_BLOCK;
        let name = SocketAddr::from_abstract_name(format!("trunkline-test-ports-{first}")).unwrap();
        let lock = UnixListener::bind_addr(&name).ok()?;
        let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
        (first..first + PORTS_IN_BLOCK).all(is_free).then_some((first, lock))
    };
    (0..BLOCK_COUNT).rev().find_map(try_block).expect("a free block of ports")
}
