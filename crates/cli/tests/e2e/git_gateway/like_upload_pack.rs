//! Random fetches get the same objects from the gateway as from `git upload-pack`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use rand::prelude::*;
use trunkline_git_format::packet::{DELIMITER, FLUSH, put_line};
use trunkline_git_format::{GitId, Malformed, pack};

use super::small_cluster;
use crate::harness::Cluster;

const COMMITS: usize = 30;
const FETCHES: usize = 250;
const FIRST_TIME: usize = 1_700_000_000;

/// A `git fast-import` stream. With `repeats`, contents and whole folders come back in other places.
fn random_history(random: &mut StdRng, repeats: bool) -> String {
    let (mut stream, mut files) = (String::new(), BTreeMap::<String, String>::new());
    for number in 0..COMMITS {
        let time = FIRST_TIME + 100 * number;
        let _ = writeln!(stream, "commit refs/heads/main\ncommitter A <a> {time} +0000\ndata 0\n");
        for edit in
            0..random.random_range(usize::from(number == 0) * 12..6 + usize::from(number == 0) * 12)
        {
            let folders = (0..random.random_range(0..4))
                .map(|_| ["a/", "b/", "c/"][random.random_range(0..3)]);
            let mut path = format!("{}f{}", String::from_iter(folders), random.random_range(0..3));
            let existing = files.keys().choose(random).cloned();
            let text = match (random.random_range(0..10), existing) {
                (0, Some(old)) => {
                    let _ = writeln!(stream, "D {old}");
                    files.remove(&old);
                    if repeats {
                        continue;
                    }
                    // A deletion alone could turn a folder back into an earlier version of itself.
                    path = format!("{old}-new");
                    format!("{number} {edit}")
                }
                (1..=3, Some(old)) if repeats => files[&old].clone(),
                (4, _) if repeats => "common".to_owned(),
                (5, _) => {
                    let _ =
                        writeln!(stream, "M 160000 {:040} {path}-module", 1 + 100 * number + edit);
                    continue;
                }
                _ => format!("{number} {edit} {}", "x".repeat(random.random_range(0..100))),
            };
            let _ = writeln!(stream, "M 100644 inline {path}\ndata {}\n{text}", text.len());
            files.insert(path, text);
        }
    }
    stream
}

/// The lines that move the end of the client's history, and the objects of the pack.
fn parse_response(mut response: &[u8]) -> (BTreeSet<String>, BTreeSet<GitId>) {
    let (mut shallow_lines, mut pack) = (BTreeSet::new(), Vec::new());
    while let Some(length) = response.split_off(..4) {
        let length = usize::from_str_radix(str::from_utf8(length).unwrap(), 16).unwrap();
        match response.split_off(..length.saturating_sub(4)).unwrap() {
            [1, data @ ..] => pack.extend(data),
            line if line.starts_with(b"shallow ") || line.starts_with(b"unshallow ") => {
                shallow_lines.insert(String::from_utf8_lossy(line).trim().to_owned());
            }
            line => assert!(
                !line.starts_with(b"ERR") && !line.starts_with(&[3]),
                "{}",
                line.escape_ascii()
            ),
        }
    }
    (shallow_lines, pack::read::<Malformed>(&pack, |_| Ok(())).unwrap().into_keys().collect())
}

/// The arguments of a fetch, and the commits that its client has.
fn random_fetch(
    random: &mut StdRng,
    commits: &[String],
    objects: &[String],
) -> (Vec<String>, Vec<String>) {
    let (mut lines, mut had) = (Vec::new(), Vec::new());
    let filters = [
        "blob:none",
        "blob:limit=50",
        "tree:0",
        "tree:1",
        "tree:2",
        "tree:3",
        "combine:tree:3+blob:limit=50",
    ];
    if random.random_bool(0.5) {
        lines.push(format!("filter {}", filters.choose(random).unwrap()));
    }
    // A partial clone asks for what it lacks by id, and names no commit that it has.
    if random.random_bool(0.15) {
        // If one wanted object lies inside another, Git lets the filter drop it. The gateway does not.
        let count = if lines.is_empty() { 3 } else { 1 };
        lines.extend(objects.choose_multiple(random, count).map(|id| format!("want {id}")));
        return (lines, had);
    }
    let want = random.random_range(0..COMMITS);
    lines.push(format!("want {}", commits[want]));
    let mut is_shallow = false;
    if random.random_bool(0.7) {
        let newest = random.random_range(0..=want);
        is_shallow = random.random_bool(0.5);
        let oldest = if is_shallow { random.random_range(0..=newest) } else { 0 };
        lines.extend(is_shallow.then(|| format!("shallow {}", commits[oldest])));
        had = commits[oldest..=newest].to_vec();
        lines.extend(
            ["9".repeat(40), commits[newest].clone(), commits[oldest].clone()]
                .map(|id| format!("have {id}")),
        );
    }
    match random.random_range(0..8) {
        0 | 1 => lines.push(format!("deepen {}", random.random_range(1..COMMITS + 3))),
        2 => {
            lines.push(format!("deepen-since {}", FIRST_TIME + random.random_range(0..=100 * want)))
        }
        3 if is_shallow => lines
            .extend([format!("deepen {}", random.random_range(1..9)), "deepen-relative".into()]),
        4 if is_shallow => lines.push("deepen 2147483647".into()),
        5 if !is_shallow => lines.push(format!("want {}", commits.choose(random).unwrap())),
        _ => {}
    }
    (lines, had)
}

fn ids(cluster: &Cluster, arguments: &str) -> Vec<String> {
    let listed = cluster.shell(&format!("git -C old rev-list {arguments}")).ok();
    listed.lines().map(|line| line[..40].to_owned()).collect()
}

fn compare(seed: u64, repeats: bool) {
    let (cluster, mut random) = (small_cluster(), StdRng::seed_from_u64(seed));
    cluster.write("stream", random_history(&mut random, repeats));
    // Git's packs must hold no deltas, since a delta's base may be missing from the pack.
    let setup = "git init -q --bare -b main old; git -C old fast-import --quiet --depth=0 < stream
        git -C old config pack.window 0; git -C old config uploadpack.allowFilter true
        git -C old config uploadpack.allowAnySHA1InWant true; trunkline import git old";
    cluster.shell(setup).ok();
    let commits = ids(&cluster, "--reverse main");
    let objects = ids(&cluster, "--objects main").split_off(COMMITS);
    for _ in 0..FETCHES {
        let (lines, had) = random_fetch(&mut random, &commits, &objects);
        // With a combined filter, Git leaves out some repeated objects that both filters allow.
        if repeats && lines[0].starts_with("filter combine") {
            continue;
        }
        let mut request = Vec::new();
        put_line(&mut request, "command=fetch");
        request.extend(DELIMITER);
        lines
            .iter()
            .map(|line| &**line)
            .chain(["thin-pack", "no-progress", "done"])
            .for_each(|line| put_line(&mut request, line));
        cluster.write("request", [&request, FLUSH].concat());

        let git =
            cluster.shell("GIT_PROTOCOL=version=2 git upload-pack --stateless-rpc old < request");
        let flags = [
            "--data-binary",
            "@request",
            "-H",
            "Content-Type: application/x-git-upload-pack-request",
        ];
        let gateway = cluster.curl("git-1", "/trunk.git/git-upload-pack", &flags);
        let (expected, got) = (parse_response(&git.output.stdout), parse_response(&gateway.body));
        assert_eq!(got.0, expected.0, "{lines:#?}");
        // Neither server looks everywhere for the objects that the client has. Where contents
        // repeat, each may send a few that the other leaves out.
        let mut differing =
            BTreeSet::from_iter(got.1.symmetric_difference(&expected.1).map(GitId::to_string));
        if repeats && !differing.is_empty() && !had.is_empty() {
            let reachable = ids(&cluster, &format!("--objects --no-walk {}", had.join(" ")));
            reachable
                .iter()
                .filter(|id| !commits.contains(id))
                .for_each(|id| _ = differing.remove(id));
        }
        assert!(
            differing.is_empty(),
            "{lines:#?}: {differing:#?} of {} and Git's {}",
            got.1.len(),
            expected.1.len()
        );
    }
}

#[test]
fn with_distinct_contents_the_objects_are_exactly_gits() {
    compare(1, false);
}

#[test]
fn with_repeated_contents_only_objects_that_the_client_has_may_differ() {
    compare(2, true);
}
