//! What `stat` shows in a mount, against a plain checkout that goes through the same steps.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::random::{SeedReminder, random};
use super::{ELSEWHERE, Kind, elsewhere, kill_daemon};
use crate::harness::{Cluster, needs, wait_until};

const FILES: &str = "mkdir -p {a,b}/{a,b,c} c; n=10
    for it in {a,b}/{a,b}/{a,b} {a,b}/c/a {a,b}/d c/a d; do echo $((n++)) > $it; done";

/// What a tool compares to find out whether a file or folder has changed.
#[derive(Debug, Clone, PartialEq, Eq)]
struct Identity {
    inode: u64,
    size: u64,
    links: u64,
    mtime: SystemTime,
    ctime: (i64, i64),
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Seen {
    identity: Identity,
    mode: u32,
    /// A file's text, a symlink's target or a folder's names.
    data: String,
}

type Survey = BTreeMap<PathBuf, Seen>;

fn survey(cluster: &Cluster) -> Survey {
    let (root, mut all, mut paths) = (cluster.path("work"), Survey::new(), vec![PathBuf::new()]);
    while let Some(path) = paths.pop() {
        // Like `tar`, this asks before it lists, and so gets what the kernel has cached.
        let (full, about) = (root.join(&path), root.join(&path).symlink_metadata().unwrap());
        let data = if about.is_dir() {
            let names = fs::read_dir(full).unwrap().map(|it| it.unwrap().file_name());
            let mut names =
                Vec::from_iter(names.filter(|it| !it.as_encoded_bytes().starts_with(b".")));
            names.sort();
            paths.extend(names.iter().map(|name| path.join(name)));
            format!("{names:?}")
        } else if about.is_symlink() {
            full.read_link().unwrap().display().to_string()
        } else {
            fs::read_to_string(full).unwrap()
        };
        let (inode, size, links) = (about.ino(), about.len(), about.nlink());
        let (mtime, ctime) = (about.modified().unwrap(), (about.ctime(), about.ctime_nsec()));
        let identity = Identity { inode, size, links, mtime, ctime };
        all.insert(path, Seen { identity, mode: about.mode(), data });
    }
    all
}

/// A shell command that changes files, or fails. All texts have the same size.
fn draw_edit(random: &mut StdRng, shown: &Survey) -> String {
    let paths = Vec::from_iter(shown.keys().skip(1));
    let mut existing = || paths.choose(random).map_or(Path::new("a"), |it| it).to_owned();
    let (old, other) = (existing(), existing());
    let new = other.with_file_name(["a", "b", "c", "d", "e"].choose(random).unwrap());
    let (old, other, new) = (old.display(), other.display(), new.display());
    let text = random.random_range(10..100);
    match random.random_range(0..15) {
        0 | 1 => format!("test ! -L {new} && echo {text} > {new}"),
        2 => format!("test ! -L {old} && echo {text} 1<> {old}"),
        3 => format!("mkdir -p {new}/a && echo {text} > {new}/a/b"),
        4 => format!("rm -r {old}"),
        5 | 6 => format!("mv -T {old} {new}"),
        7 => format!("mv -T {old} swapped && mv -T {other} {old}; mv -T swapped {other}"),
        8 => format!("test -f {old} && chmod {} {old}", [644, 755][text % 2]),
        9 => format!("touch -h -d @{text} {old}"),
        10 => format!("test -f {old} && ln -T {old} {new} && rm {old}"),
        11 => format!("ln -sT nowhere/{text} {new}"),
        12 => format!("test -f {old} && : >> {old} && sync {old}"),
        13 => format!("test -f {old} && cp {old} copy && mv copy {old}"),
        _ => format!(
            "python3 -c 'import mmap, os; mmap.mmap(os.open(\"{old}\", os.O_RDWR), 0)[:2] = b\"{text}\"'"
        ),
    }
}

/// Pulls that conflict are given up, because resolving them is not the subject here.
fn draw_command(random: &mut StdRng, shown: &Survey, step: usize) -> String {
    let pull = "{ trunkline pull || { trunkline pull --abort; false; }; }";
    match random.random_range(0..12) {
        0 => format!("trunkline commit -m 'Step {step}'"),
        1..=3 => format!(
            "trunkline land -m 'Step {step}' || {{ trunkline drop; trunkline revert .; {pull}; }}"
        ),
        4 => "trunkline undo".into(),
        5 => "trunkline revert .".into(),
        6 => "trunkline shelve".into(),
        7 => "trunkline status".into(),
        _ => {
            let theirs = [(); 2].map(|()| draw_edit(random, shown)).join(" || :; ") + " || :";
            format!(
                "elsewhere {} || rm -rf $top/elsewhere; {pull}",
                shlex::try_quote(&theirs).unwrap()
            )
        }
    }
}

/// Gives the present, once the kernel's clock for files has passed it. That clock ticks at 100 Hz or more.
fn let_time_pass(cluster: &Cluster) -> SystemTime {
    let now = SystemTime::now();
    wait_until("the clock has moved", || {
        cluster.write("clock", "tick");
        cluster.path("clock").metadata().unwrap().modified().unwrap()
            > now + Duration::from_millis(10)
    });
    now
}

/// `plain` and `mount` each hold what one path showed before and after a step that began at `start`.
fn check(
    plain: [Option<&Seen>; 2],
    mount: [Option<&Seen>; 2],
    start: SystemTime,
    is_edit: bool,
) -> Result<(), &'static str> {
    let ([plain_before, plain_after], [before, after]) = (plain, mount);
    let require = |holds: bool, fault| holds.then_some(()).ok_or(fault);
    require(
        plain_after.map(|it| (it.mode, &it.data)) == after.map(|it| (it.mode, &it.data)),
        "it differs",
    )?;
    let (Some(plain_after), Some(after)) = (plain_after, after) else { return Ok(()) };
    let is_new = |it: &Seen| it.identity.mtime > start;
    let has_other_data = before.is_none_or(|it| it.data != after.data);
    // A command may write a file again with the same bytes, which a mount need not copy.
    require(
        is_new(after) || !is_new(plain_after) || !(is_edit || has_other_data),
        "its mtime is old",
    )?;
    let (Some(plain_before), Some(before)) = (plain_before, before) else { return Ok(()) };
    require(plain_before != plain_after || before == after, "it has changed for no reason")?;
    let has_changed =
        has_other_data || before.mode != after.mode || is_edit && plain_before != plain_after;
    if before.identity.inode == after.identity.inode {
        require(after.identity.ctime >= before.identity.ctime, "its ctime has gone back")?;
        require(
            after.identity.ctime > before.identity.ctime || !has_changed,
            "its ctime has stayed",
        )?;
    }
    Ok(())
}

#[test]
fn times_and_inode_numbers_in_a_mount_change_when_they_do_in_a_plain_checkout() {
    if !(needs::fuse() && needs::root() && needs::programs(&["python3"])) {
        return;
    }
    let (_reminder, mut random) = (SeedReminder, random());
    let clusters = [Kind::Plain, Kind::Mount].map(|kind| kind.in_new_cluster(FILES));
    let (mount, mut history) = (&clusters[1], String::new());
    let mut before = clusters.each_ref().map(survey);
    for step in 0..120 {
        let is_edit = random.random_bool(0.55);
        let script = match is_edit {
            true => draw_edit(&mut random, &before[0]),
            false => draw_command(&mut random, &before[0], step),
        };
        // Some steps go unwatched, so that the kernel has nothing cached during the next.
        let (forgetting, comes_first) = (random.random_range(0..8), random.random_bool(0.5));
        let forget = || match forgetting {
            0 => drop(mount.shell("trunkline daemon stop; trunkline mount work").ok()),
            1 => {
                kill_daemon(mount);
                mount.run("mount work").ok();
            }
            2 | 3 => drop(mount.shell("mount -i -o remount work").ok()),
            _ => {}
        };
        history += &format!("{script}  # forgetting {forgetting}, first {comes_first}\n");
        comes_first.then(forget);
        let start = let_time_pass(mount);
        let script = format!("{ELSEWHERE}\numask 022; cd work; set +e\n{script}");
        let [in_plain, in_mount] = clusters.each_ref().map(|cluster| cluster.shell(&script));
        assert_eq!(in_plain.code(), in_mount.code(), "{history}\n{in_plain}\n{in_mount}");
        let after = clusters.each_ref().map(survey);
        for path in after.iter().flat_map(Survey::keys) {
            let [plain, mount] = [0, 1].map(|at| [before[at].get(path), after[at].get(path)]);
            if let Err(fault) = check(plain, mount, start, is_edit) {
                panic!("{history}\n{path:?}: {fault}\nplain: {plain:#?}\nmount: {mount:#?}");
            }
        }
        let numbers = HashSet::<_>::from_iter(after[1].values().map(|it| it.identity.inode));
        assert!(
            numbers.len() == after[1].len() && numbers.iter().all(|it| *it < 1 << 32),
            "{history}"
        );
        (!comes_first).then(forget);
        for (path, seen) in survey(mount) {
            assert_eq!(
                Some(&seen),
                after[1].get(&path),
                "{history}\n{path:?} has changed by itself"
            );
        }
        before = after;
    }
}

/// The kernel serves the old files from its cache until the mount has told it of each one.
#[test]
fn a_pulled_file_is_newer_than_the_last_read_of_its_old_text() {
    if !needs::fuse() {
        return;
    }
    let write = |text: &str| format!("for n in $(seq 1000); do echo {text} > source$n; done");
    let cluster = Kind::Mount.in_new_cluster(&write("old"));
    cluster.shell("cat work/source*").ok();
    elsewhere(&cluster, &write("new"));
    let source = cluster.path("work/source1");
    let mut last_old_read = SystemTime::now();
    std::thread::scope(|scope| {
        let pull = scope.spawn(|| cluster.run_in("work", "pull").ok());
        while !pull.is_finished() {
            let began = SystemTime::now();
            if fs::read(&source).unwrap() == b"old\n" {
                last_old_read = began;
            }
        }
    });
    assert_eq!(cluster.read("work/source1"), "new\n");
    assert!(source.metadata().unwrap().modified().unwrap() > last_old_read);
}
