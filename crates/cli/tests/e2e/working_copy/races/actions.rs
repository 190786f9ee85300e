//! Choosing the two actions of a round, and running them at once.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde_json::Value;

use super::checks::{EDITED_FOLDER, OLD_FILE_COUNT};
use super::{Kind, User};

/// Longer than a command waits for another, and for the cluster.
const COMMAND_TIME_MAX: Duration = Duration::from_secs(120);
const FUSE_MAGIC: u32 = 0x6573_5546;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verb {
    /// No command, only an edit.
    Edit,
    Commit,
    Amend,
    Land,
    LandAll,
    Pull,
    Revert,
    Drop,
    Resolve,
    Track,
    Status,
    Diff,
    Widen,
    Narrow,
    Prefetch,
    Bypass,
    /// `checkout` or `mount` into the folder.
    Make,
    Resume,
    Release,
    ForceRelease,
    StopDaemon,
}

/// How often each is chosen. Those that decide what is kept come most often.
const WEIGHTS: [(Verb, u32); 21] = [
    (Verb::Edit, 8),
    (Verb::Commit, 14),
    (Verb::Amend, 3),
    (Verb::Land, 5),
    (Verb::LandAll, 18),
    (Verb::Pull, 9),
    (Verb::Revert, 3),
    (Verb::Drop, 2),
    (Verb::Resolve, 1),
    (Verb::Track, 1),
    (Verb::Status, 2),
    (Verb::Diff, 1),
    (Verb::Widen, 2),
    (Verb::Narrow, 2),
    (Verb::Prefetch, 1),
    (Verb::Bypass, 2),
    (Verb::Make, 3),
    (Verb::Resume, 2),
    (Verb::Release, 12),
    (Verb::ForceRelease, 4),
    (Verb::StopDaemon, 2),
];

/// A change to one file of the edited folder.
#[derive(Debug, Clone)]
pub enum Edit {
    Append {
        file: String,
        line: String,
    },
    /// As an editor saves: the new version is written beside the file, and renamed over it.
    Replace {
        file: String,
        line: String,
    },
    Delete {
        file: String,
    },
}

/// What is done to a process, some time after the start of its action.
#[derive(Debug, Clone, Copy)]
enum Disturbance {
    Kill {
        after: Duration,
        signal: Signal,
    },
    /// This stretches the gap between two of its steps until the other action fits in.
    Pause {
        after: Duration,
        length: Duration,
    },
}

impl Disturbance {
    fn inflict(self, process: &OwnedFd) {
        let (Disturbance::Kill { after, .. } | Disturbance::Pause { after, .. }) = self;
        if ends_within(process, after) {
            return;
        }
        // Sending fails only if the process has just ended.
        let send = |signal| pidfd_send_signal(process, signal).unwrap_or_default();
        match self {
            Disturbance::Kill { signal, .. } => {
                send(signal);
                assert!(ends_within(process, COMMAND_TIME_MAX), "a killed process hangs");
            }
            Disturbance::Pause { length, .. } => {
                send(Signal::STOP);
                sleep(length);
                send(Signal::CONT);
            }
        }
    }
}

/// An edit, a command, or first the one and then the other.
#[derive(Debug)]
pub struct Action {
    pub verb: Verb,
    /// The file that it edits or reverts. The two actions of a round never share one.
    pub file: String,
    pub edit: Option<Edit>,
    delay: Duration,
    disturbance: Option<Disturbance>,
}

impl Action {
    /// The line that it adds to its file.
    pub fn line(&self) -> Option<&String> {
        match &self.edit {
            Some(Edit::Append { line, .. } | Edit::Replace { line, .. }) => Some(line),
            _ => None,
        }
    }
}

/// What the user was told.
pub struct Outcome {
    pub action: Action,
    pub is_edit_synced: bool,
    /// Whether the file's path showed the line once it was synced. If not, the editor wrote to a file
    /// or folder that had left the working copy.
    pub is_edit_in_place: bool,
    /// `None` if there was no command, or its folder could not be entered.
    pub output: Option<Output>,
    took: Duration,
}

impl Outcome {
    pub fn succeeded(&self) -> bool {
        self.output.as_ref().is_some_and(|output| output.status.success())
    }

    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.output.as_ref().unwrap().stdout).unwrap()
    }

    fn summary(&self) -> String {
        let verb = self.action.verb;
        match self.output.as_ref().map(|output| output.status.code()) {
            None if verb == Verb::Edit => "Edit".to_owned(),
            None => format!("{verb:?}: no folder to run in"),
            Some(None) => format!("{verb:?}: killed"),
            Some(Some(code)) => format!("{verb:?}: exit {code}"),
        }
    }
}

impl User<'_> {
    /// Makes the working copy beside another action. Gives whether it is there afterwards.
    pub(super) fn first_round(&mut self) -> bool {
        let rival = if self.random.random_bool(0.3) { Verb::Make } else { self.choose_verb() };
        let mut actions = [self.action(Verb::Make, 0), self.action(rival, 1)];
        // Nobody can edit a file before it has been written.
        actions[1].edit = None;
        let outcomes = self.race(actions);
        self.check_first_round(&outcomes)
    }

    /// Gives whether the working copy is still there afterwards.
    pub(super) fn round(&mut self) -> bool {
        let mut verbs = [self.choose_verb(), self.choose_verb()];
        // These pairs have the most to lose, above all while a removal takes long.
        if self.random.random_bool(if self.is_large { 0.6 } else { 0.15 }) {
            let pairs = [[Verb::Release, Verb::ForceRelease], [Verb::Commit, Verb::LandAll]];
            verbs = pairs.map(|either| *either.choose(&mut self.random).unwrap());
        }
        if self.random.random_bool(if verbs.contains(&Verb::Pull) { 0.9 } else { 0.2 }) {
            self.expected.let_a_colleague_land(self.trunk, &self.project);
        }
        if self.kind == Kind::Overlay && verbs.contains(&Verb::Resume) {
            self.story.push("the overlay is unmounted, as at a reboot".to_owned());
            rustix::mount::unmount(&self.root, rustix::mount::UnmountFlags::DETACH).unwrap();
        }
        let actions = [self.action(verbs[0], 0), self.action(verbs[1], 1)];
        let outcomes = self.race(actions);
        self.check_round(&outcomes)
    }

    fn choose_verb(&mut self) -> Verb {
        let unfit: &[Verb] = match self.kind {
            Kind::Mount => &[Verb::Widen, Verb::Narrow],
            Kind::Plain | Kind::Overlay => &[Verb::Bypass],
        };
        let weight = |(verb, weight): &(Verb, u32)| if unfit.contains(verb) { 0 } else { *weight };
        WEIGHTS.choose_weighted(&mut self.random, weight).unwrap().0
    }

    fn action(&mut self, verb: Verb, side: usize) -> Action {
        let file = format!("file-{side}-{}", self.random.random_range(0..3));
        let line = format!("line {}", self.random.random::<u64>());
        let edits = verb == Verb::Edit
            || matches!(verb, Verb::Commit | Verb::Amend | Verb::LandAll | Verb::Revert)
                && self.random.random_bool(0.8);
        let edit = edits.then(|| match self.random.random_range(0..10) {
            0 => Edit::Delete {
                file: format!("old-{}", self.random.random_range(0..OLD_FILE_COUNT)),
            },
            1..=3 => Edit::Replace { file: file.clone(), line },
            _ => Edit::Append { file: file.clone(), line },
        });
        let delay = if self.random.random() { Duration::ZERO } else { self.moment() };
        let signal = if self.random.random() { Signal::KILL } else { Signal::INT };
        // A `daemon stop` that is killed could take effect during the checks.
        let is_disturbed = verb != Verb::StopDaemon && self.random.random_bool(0.35);
        Action {
            verb,
            file,
            edit,
            delay,
            disturbance: is_disturbed.then(|| self.disturbance(signal)),
        }
    }

    fn disturbance(&mut self, kill_signal: Signal) -> Disturbance {
        let after = self.moment();
        match self.random.random() {
            true => Disturbance::Kill { after, signal: kill_signal },
            false => Disturbance::Pause { after, length: self.command_time.mul_f64(1.5) },
        }
    }

    /// A random time within a command's run, and more often an early one.
    fn moment(&mut self) -> Duration {
        self.command_time.mul_f64(1.5 * self.random.random::<f64>().powi(2))
    }

    fn race(&mut self, actions: [Action; 2]) -> [Outcome; 2] {
        let daemon = self.random.random_bool(0.2).then(|| self.daemon()).flatten();
        let daemon = daemon.map(|daemon| (daemon, self.disturbance(Signal::KILL)));
        let this = &*self;
        let outcomes = std::thread::scope(|scope| {
            let running = actions.map(|action| scope.spawn(move || this.perform(action)));
            daemon.iter().for_each(|(daemon, disturbance)| disturbance.inflict(daemon));
            running.map(|action| action.join().unwrap())
        });
        self.count(format!("rounds in {:?}", self.kind));
        self.story.push("at once:".to_owned());
        if let Some((_, disturbance)) = daemon {
            let is_killed = matches!(disturbance, Disturbance::Kill { .. });
            self.count(if is_killed { "node cache killed" } else { "node cache paused" });
            self.story.push(format!("  the node cache: {disturbance:?}"));
        }
        for outcome in &outcomes {
            let said = outcome.output.iter().flat_map(|it| [&it.stdout[..], &it.stderr[..]]);
            let said = String::from_utf8_lossy(&Vec::from_iter(said).concat()).into_owned();
            let (action, summary) = (&outcome.action, outcome.summary());
            self.story.push(format!(
                "  {action:?}\n    synced: {}; {summary}; {}",
                outcome.is_edit_synced,
                said.trim()
            ));
            // There is nobody to conflict with, and any other code is a crash.
            let code = outcome.output.as_ref().and_then(|output| output.status.code());
            assert!(matches!(code, None | Some(0 | 1 | 75)), "{summary}");
            self.count(summary);
            if outcome.succeeded() && action.disturbance.is_none() && daemon.is_none() {
                self.command_time = (self.command_time * 7 + outcome.took) / 8;
            }
        }
        outcomes
    }

    fn daemon(&self) -> Option<OwnedFd> {
        let status: Value =
            serde_json::from_slice(&self.run("daemon status", false)?.stdout).ok()?;
        pidfd_open(Pid::from_raw(status["pid"].as_i64()? as i32)?, PidfdFlags::empty()).ok()
    }

    fn perform(&self, action: Action) -> Outcome {
        sleep(action.delay);
        let is_edit_synced = action.edit.as_ref().is_some_and(|edit| self.edit(edit).is_ok());
        let is_edit_in_place = is_edit_synced
            && action.line().is_some_and(|line| {
                let path = self.root.join(&self.project).join(EDITED_FOLDER).join(&action.file);
                fs::read_to_string(path).is_ok_and(|text| text.contains(line))
            });
        let started = Instant::now();
        let command = self.command_line(action.verb, &action.file);
        let output = command.and_then(|(line, is_inside)| {
            finish(self.command(&line, is_inside), action.disturbance)
        });
        Outcome { action, is_edit_synced, is_edit_in_place, output, took: started.elapsed() }
    }

    /// The arguments, and whether the command runs inside the working copy.
    pub(super) fn command_line(&self, verb: Verb, file: &str) -> Option<(String, bool)> {
        let (project, root) = (&self.project, self.root.display());
        let inside = |line: &str| Some((line.to_owned(), true));
        let outside = |line: String| Some((line, false));
        match verb {
            Verb::Edit => None,
            Verb::Commit => inside("commit -m Ours"),
            Verb::Amend => inside("commit --amend"),
            Verb::Land => inside("land"),
            Verb::LandAll => inside("land -m Ours"),
            Verb::Pull => inside("pull"),
            Verb::Revert => inside(&format!("revert {project}/{EDITED_FOLDER}/{file}")),
            Verb::Drop => inside("drop"),
            Verb::Resolve => inside("resolve ."),
            Verb::Track => inside(&format!("track {project}/{EDITED_FOLDER}/{file}")),
            Verb::Status => inside("status"),
            Verb::Diff => inside("diff"),
            Verb::Widen => inside(&format!("paths add {project}/theirs")),
            Verb::Narrow => inside(&format!("paths remove {project}/theirs")),
            Verb::Prefetch => inside(&format!("prefetch {project}")),
            Verb::Bypass if file.ends_with('0') => {
                inside(&format!("bypass --undo {project}/{EDITED_FOLDER}/out"))
            }
            Verb::Bypass => inside(&format!("bypass {project}/{EDITED_FOLDER}/out")),
            Verb::Make | Verb::Resume if self.kind == Kind::Mount => {
                outside(format!("mount {root}"))
            }
            Verb::Make => {
                let method = format!("{:?}", self.kind).to_lowercase();
                let paths =
                    [EDITED_FOLDER, "theirs", "untouched"].map(|it| format!("{project}/{it}"));
                outside(
                    format!("checkout --method {method} {root} {}", paths.join(" "))
                        + if self.is_large { " large" } else { "" },
                )
            }
            Verb::Resume => outside(format!("checkout --resume {root}")),
            Verb::Release => outside(format!("release {root}")),
            Verb::ForceRelease => outside(format!("release --force {root}")),
            Verb::StopDaemon => outside("daemon stop".to_owned()),
        }
    }

    fn command(&self, arguments: &str, is_inside: bool) -> Command {
        let mut command = self.cluster.trunkline(&format!("--json {arguments}"));
        command.env("TRUNKLINE_CACHE_DIR", self.cluster.path(&format!("cache-{}", self.name)));
        if is_inside {
            command.current_dir(&self.root);
        }
        command
    }

    /// Runs a command by itself. Gives `None` if its folder cannot be entered.
    pub(super) fn run(&self, arguments: &str, is_inside: bool) -> Option<Output> {
        finish(self.command(arguments, is_inside), None)
    }

    /// It is acknowledged once it is synced.
    fn edit(&self, edit: &Edit) -> io::Result<()> {
        let folder = File::open(self.root.join(&self.project).join(EDITED_FOLDER))?;
        // While a mount is stopped, its folder shows the mount's own storage, which nobody may edit.
        if self.kind == Kind::Mount && rustix::fs::fstatfs(&folder)?.f_type as u32 != FUSE_MAGIC {
            return Err(io::ErrorKind::NotConnected.into());
        }
        let path =
            |name: &str| PathBuf::from(format!("/proc/self/fd/{}/{name}", folder.as_raw_fd()));
        let append = |path: &Path, text: &str| {
            let mut file = File::options().append(true).create(true).open(path)?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
        };
        match edit {
            Edit::Append { file, line } => append(&path(file), &format!("{line}\n"))?,
            Edit::Replace { file, line } => {
                let old = match fs::read_to_string(path(file)) {
                    Err(cause) if cause.kind() == io::ErrorKind::NotFound => String::new(),
                    other => other?,
                };
                let next = path(&format!("{line}.tmp"));
                append(&next, &format!("{old}{line}\n"))?;
                fs::rename(next, path(file))?;
            }
            Edit::Delete { file } => fs::remove_file(path(file))?,
        }
        folder.sync_all()
    }
}

fn finish(mut command: Command, disturbance: Option<Disturbance>) -> Option<Output> {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().ok()?;
    let process = pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).unwrap();
    disturbance.into_iter().for_each(|it| it.inflict(&process));
    // What a command prints here fits in a pipe.
    assert!(ends_within(&process, COMMAND_TIME_MAX), "{command:?} hangs");
    Some(child.wait_with_output().unwrap())
}

fn ends_within(process: &OwnedFd, time: Duration) -> bool {
    let time = Timespec::try_from(time).unwrap();
    let wait = || poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&time));
    rustix::io::retry_on_intr(wait).unwrap() > 0
}
