//! Working in checkouts and mounts.

mod aborting;
mod attributes;
mod drafts;
mod git_guard;
mod git_habits;
mod habits;
mod hidden_work;
mod history;
mod ignored_in_the_way;
mod ignoring;
mod interrupted;
mod landed;
mod lost_lands;
mod mapped;
mod merging;
mod model;
mod mount;
mod mount_maps;
mod mount_times;
mod moved_folders;
mod neighbours;
mod nothing_lost;
mod old_kernel;
mod open_files;
mod plans;
mod power;
mod programs;
mod pulling;
mod races;
mod random;
mod rebasing;
mod releasing;
mod renames;
mod repeating;
mod restacking;
mod restored;
mod reusing;
mod tutorial;
mod typed_files;
mod uncommitted;
mod undoing;
mod watching;
mod withdrawing;
mod workflow;

use crate::harness::{Cluster, needs};

/// The three ways in which files reach a folder. One workflow serves them all.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
    Plain,
    Overlay,
    Mount,
}

impl Kind {
    /// Those that this machine can make.
    fn all() -> Vec<Kind> {
        let all = [Kind::Plain, Kind::Overlay, Kind::Mount];
        all.into_iter().filter(|kind| kind.is_possible()).collect()
    }

    fn is_possible(self) -> bool {
        match self {
            Kind::Plain => true,
            Kind::Overlay => needs::overlays(),
            Kind::Mount => needs::fuse(),
        }
    }

    /// The shell command that makes one of the whole tree, but for its folder.
    fn command(self) -> &'static str {
        match self {
            Kind::Plain => "TRUNKLINE_CHECKOUT_METHOD=plain trunkline checkout",
            Kind::Overlay => "TRUNKLINE_CHECKOUT_METHOD=overlay trunkline checkout",
            Kind::Mount => "trunkline mount",
        }
    }

    fn make(self, cluster: &Cluster, folder: &str) {
        cluster.shell(&format!("{} {folder}", self.command())).ok();
    }

    /// A small cluster with one of these in `work`, of what the commands `first_land` make.
    fn in_new_cluster(self, first_land: &str) -> Cluster {
        let cluster = Cluster::small();
        elsewhere(&cluster, first_land);
        self.make(&cluster, "work");
        cluster
    }
}

/// `elsewhere COMMANDS` is a colleague, who runs them in a fresh checkout and lands the result.
const ELSEWHERE: &str = r#"
top=$PWD
elsewhere() (
    set -e
    cd "$top"
    TRUNKLINE_CHECKOUT_METHOD=plain trunkline checkout elsewhere
    (cd elsewhere && eval "$1" && trunkline land -m "${2:-Elsewhere}")
    trunkline release elsewhere
) > /dev/null
"#;

/// Has a colleague run these shell commands and land the result.
fn elsewhere(cluster: &Cluster, commands: &str) {
    cluster.shell(&format!("{ELSEWHERE}\nelsewhere {}", shlex::try_quote(commands).unwrap())).ok();
}

/// What `script` prints in the folder `work`. It must succeed. In it, `code COMMAND` runs a command
/// of `trunkline` and prints only its exit code, and `quietly COMMAND` runs one that must succeed.
#[track_caller]
fn printed(cluster: &Cluster, script: &str) -> String {
    let helpers = r#"
        code() { trunkline "$@" > "$top/said" 2>&1 && echo 0 || echo $?; }
        quietly() { trunkline "$@" > "$top/said" 2>&1 || { cat "$top/said" >&2; false; }; }"#;
    masked(
        &cluster.shell(&format!("{ELSEWHERE}{helpers}\nexport LC_ALL=C; cd work\n{script}")).ok(),
    )
}

/// Runs each line of `script` in one shell in `folder`, and gives what a terminal would show.
pub fn transcript(cluster: &Cluster, folder: &str, script: &str) -> String {
    let step = |line: &str| {
        let prompt = shlex::try_quote(&format!("$ {line}")).unwrap().into_owned();
        format!("printf '%s\\n' {prompt}\n{{ {line}\n}} 2>&1 || echo \"[exit $?]\"\n")
    };
    let steps: String =
        script.lines().map(str::trim).filter(|line| !line.is_empty()).map(step).collect();
    let run = cluster.shell(&format!("{ELSEWHERE}\nexport LC_ALL=C\ncd {folder}\n{steps}"));
    masked(&run.to_string())
}

/// Replaces what differs from run to run: change ids and times.
fn masked(text: &str) -> String {
    let masks = [
        (r"\b[0-9a-f]{32}\b|\b[0-9a-f]{8}\b", "<id>"),
        (r"\d{4}-\d\d-\d\d( \d\d:\d\d)?", "<date>"),
    ];
    let mask = |text: String, (pattern, with): (&str, &str)| {
        regex::Regex::new(pattern).unwrap().replace_all(&text, with).into_owned()
    };
    masks.into_iter().fold(text.to_owned(), mask)
}

/// The transcript of `script` in a working copy of what `first_land` makes, which must be the same
/// for every kind.
fn in_every_kind(first_land: &str, script: &str) -> String {
    let transcripts = Kind::all().into_iter().map(|kind| {
        let cluster = kind.in_new_cluster(first_land);
        (kind, transcript(&cluster, "work", script))
    });
    let transcripts: Vec<_> = transcripts.collect();
    let plain = &transcripts[0].1;
    for (kind, other) in &transcripts {
        assert!(other == plain, "{kind:?} shows\n{other}\nbut a plain checkout\n{plain}");
    }
    plain.clone()
}

/// Kills the node cache as a crash would, and waits until it has gone.
fn kill_daemon(cluster: &Cluster) {
    let pid = cluster.run("daemon status --json").json()["pid"].as_i64().unwrap();
    cluster.shell(&format!("kill -KILL {pid}")).ok();
    crate::harness::wait_until("the node cache has gone", || {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
        let files = std::fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count);
        threads <= 1 && files == 0
    });
}
