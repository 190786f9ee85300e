//! A random day's work beside a colleague, checked after every command:
//!
//! - no word that was in a file or a commit vanishes, or stops counting, unless that was asked for;
//! - a land removes only words that the user has removed or still has;
//! - a land changes no working file that it lands, so what was undone since a commit stays undone;
//! - a pull keeps the commits in order, and each new word in the commit that first added it;
//! - an aborted pull leaves the base, the commits and the files as they were before it;
//! - a refusal for ignored files names only such files, and leaves them as they are;
//! - no commit holds markers, no land is empty, and what lands is what `show` and `diff` showed.
//!
//! `TRUNKLINE_STEPS` makes the day longer.

mod hands;
mod seen;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Kind;
use super::interrupted::{CALLS, has_reported_conflicts, killer};
use super::random::{SeedReminder, Snapshot, random, snapshot};
use crate::harness::{Cluster, Run, needs};
use hands::{Hands, NAMES, Words, is_marker, removed_words, words_in, words_of, words_under};
use seen::{Patches, Seen, is_binary, patches, signed};

/// The only ways in which a command may fail here with the exit code 1.
const REFUSALS: [&str; 9] = [
    "nothing has changed",
    "there is no local commit",
    "the local commits change nothing",
    "these files have local changes",
    "is not one of the checkout's paths",
    "a mount always holds the whole tree",
    UNKNOWN_PATH,
    RENAMED_ONTO_ANOTHER,
    IGNORED_IN_THE_WAY,
];
const IGNORED_IN_THE_WAY: &str = "Error: these ignored files are in the way";
const UNCLEAR_RENAMES: &str = "Error: cannot tell whether these are conflicted files";
const UNKNOWN_PATH: &str = "Error: there is no file or folder";
const RENAMED_ONTO_ANOTHER: &str = "Error: a file of that land has been renamed to ";

struct Day {
    cluster: Cluster,
    work: PathBuf,
    hands: Hands,
    /// Words that have been on the trunk, and so cannot be lost.
    landed: Words,
    /// Words that the user has thrown away.
    discarded: Words,
    /// The word that the user has written during the present pull, if any.
    late_word: Words,
    /// Whether the present command has had a conflict without markers between two versions that are
    /// both the user's. The user keeps the newer one.
    has_chosen_own_version: bool,
    /// The words of the binary files that commits hold, by the commit's id and the path. No patch
    /// shows them, and the user may have moved the working file since.
    committed_binary_files: BTreeMap<(String, String), Words>,
}

/// The day's story is shown if the test fails.
fn log(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

#[track_caller]
fn assert_all_among(words: &Words, places: &[&Words], complaint: &str) {
    let missing =
        Vec::from_iter(words.iter().filter(|it| !places.iter().any(|all| all.contains(*it))));
    assert!(missing.is_empty(), "{missing:?} {complaint}");
}

fn without_markers(text: &str) -> String {
    text.split_inclusive('\n').filter(|line| !is_marker(line)).collect()
}

fn is_moved_aside(path: &Path) -> bool {
    path.to_str().unwrap().contains("~local")
}

/// Whether the rule fits this file, or did so until the file was moved aside.
fn has_had_a_rule(path: &Path) -> bool {
    path.iter().any(|name| name.to_str().unwrap().split("~local").next() == Some(NAMES[3]))
}

impl Day {
    fn new(random: StdRng) -> Self {
        let (cluster, hands) = (Cluster::small(), Hands { random, word_count: 0 });
        let work = cluster.path("work");
        let (landed, discarded, late_word, has_chosen_own_version, committed_binary_files) =
            Default::default();
        Day {
            cluster,
            work,
            hands,
            landed,
            discarded,
            late_word,
            has_chosen_own_version,
            committed_binary_files,
        }
    }

    fn step(&mut self) {
        let random = &mut self.hands.random;
        let (choice, folder) = (random.random_range(0..106), NAMES.choose(random).unwrap());
        let file = self.hands.file(&self.work).unwrap_or_else(|| folder.into());
        let some = [folder, file.to_str().unwrap()][choice % 2];
        match choice {
            0..=29 => self.by_hand(|day| day.hands.change(&day.work)),
            100.. => self.second_thoughts(),
            30..=44 => self.colleague(3),
            45..=52 => self.command("commit -m Ours"),
            53..=56 => self.command(&format!("commit -m Some {some}")),
            57..=59 => self.command("commit --amend"),
            60 => self.command(&format!("commit --amend {some}")),
            61..=62 => self.command("drop"),
            63..=64 => self.command(&format!("revert {some}")),
            65..=67 => self.command(&format!("paths add {folder}")),
            68..=69 => self.command(&format!("paths remove {folder}")),
            70..=78 => self.command("pull"),
            79..=82 => self.interrupted_pull(),
            83..=85 => {
                let (base, back) = (Seen::now(&self.cluster).base, choice as u64 - 83);
                self.command(&format!("backout {}", base.saturating_sub(back).max(1)));
            }
            86..=92 => self.command("land"),
            _ => self.command("land -m Ours"),
        }
    }

    fn by_hand(&mut self, action: impl FnOnce(&mut Self) -> String) {
        let before = snapshot(&self.work);
        log(action(self));
        self.discarded.extend(removed_words(&before, &snapshot(&self.work)));
    }

    /// Deletes or moves a file that a commit has changed, and perhaps lands that commit.
    fn second_thoughts(&mut self) {
        self.by_hand(|day| day.hands.change(&day.work));
        self.command("commit -m Ours");
        let commits = Seen::now(&self.cluster).commits;
        let paths = Vec::from_iter(commits.iter().flat_map(|(_, patches)| patches.keys()));
        let Some(path) = paths.choose(&mut self.hands.random) else { return };
        self.by_hand(|day| {
            let (from, to) = (day.work.join(path), day.hands.path());
            if day.hands.random.random() {
                format!("rm {path}: {:?}", fs::remove_file(from))
            } else {
                format!("mv {path} {to:?}: {:?}", fs::rename(from, day.work.join(&to)))
            }
        });
        if self.hands.random.random() {
            self.command("land");
        }
    }

    fn colleague(&mut self, change_count: usize) {
        Kind::Plain.make(&self.cluster, "theirs");
        let before = snapshot(&self.cluster.path("theirs"));
        for _ in 0..change_count {
            log(format!("    they {}", self.hands.change(&self.cluster.path("theirs"))));
        }
        let land = self.cluster.run_in("theirs", "land -m Theirs");
        assert!(land.code() == 0 || land.to_string().contains(REFUSALS[0]), "{land}");
        let after = snapshot(&self.cluster.path("theirs"));
        self.landed.extend(words_of(&after));
        // If the trunk has a word twice, the colleague may remove the copy that the user has kept.
        self.discarded.extend(&removed_words(&before, &after) & &words_of(&after));
        self.cluster.run("release --force theirs").ok();
    }

    fn command(&mut self, command: &str) {
        self.has_chosen_own_version = false;
        let before = Seen::now(&self.cluster);
        let run = self.cluster.run_in("work", command);
        let may_abort = command == "pull"
            && run.code() == 3
            && !run.to_string().contains(UNCLEAR_RENAMES)
            && before.conflicts.is_empty()
            && !before.is_pulling
            && before.resolved.is_empty();
        if may_abort && self.hands.random.random_bool(0.3) {
            return self.abort_pull(&before);
        }
        self.check(command, &run, &before);
    }

    fn abort_pull(&mut self, before: &Seen) {
        let mut seen = Seen::now(&self.cluster);
        // Sometimes the user gives up only at the second conflict.
        if seen.is_stopped && self.hands.random.random() {
            self.note_choices(&seen);
            let ignored = self.ignored_texts_with_markers(before, &seen);
            self.resolve(&seen);
            let run = self.cluster.run_in("work", "pull --continue");
            seen = Seen::now(&self.cluster);
            if !seen.is_pulling {
                return self.check("pull", &run, before);
            }
            // An abort keeps an edit of an ignored file, so the user takes that edit back first.
            let aside = seen.files.iter().filter(|(path, _)| is_moved_aside(path));
            for (path, (_, bytes)) in aside {
                if let Some(text) =
                    ignored.iter().find(|it| without_markers(it).as_bytes() == bytes)
                {
                    fs::write(self.work.join(path), text).unwrap();
                }
            }
        }
        log(format!("$ pull; pull --abort at {:?}", seen.conflicts));
        self.cluster.run_in("work", "pull --abort").ok();
        let after = Seen::now(&self.cluster);
        let [was, is] = [before, &after].map(|seen| {
            let files = Vec::from_iter(seen.files.iter().filter(|(_, held)| held.0 != "folder"));
            (seen.base, &seen.commits, &seen.uncommitted, files, &seen.conflicts, seen.is_pulling)
        });
        assert_eq!(was, is, "the abort did not go back");
    }

    /// The texts of the conflicted files that the pull has only moved aside. They were ignored
    /// before it, and their markers are from an earlier conflict.
    fn ignored_texts_with_markers(&self, before: &Seen, stopped: &Seen) -> Vec<String> {
        let was_ignored = |text: &String| {
            before.files.iter().any(|(path, (_, bytes))| {
                bytes == text.as_bytes() && !before.uncommitted.contains_key(path.to_str().unwrap())
            })
        };
        let marked = self.marked_and_others(stopped).0.into_iter().map(Path::new);
        let aside = marked.filter(|path| is_moved_aside(path));
        let texts = aside.map(|path| fs::read_to_string(self.work.join(path)).unwrap());
        texts.filter(was_ignored).collect()
    }

    /// Whether a file that was ignored before the command is set aside with words that never landed.
    /// A pull treats such a file as a late edit if it brings a conflict to that path.
    fn has_set_ignored_file_aside(&self, before: &Seen, seen: &Seen) -> bool {
        let missing = &(&before.words - &seen.words) - &self.landed;
        let was_untracked = |path: &String| {
            let in_base = || self.cluster.run(&format!("cat {path} --at {}", before.base));
            before.is_deleted(path)
                || !before.since_base.contains_key(path) && in_base().code() != 0
        };
        seen.waiting_edits.iter().any(|path| before.has_any(path, &missing) && was_untracked(path))
    }

    /// Resolves and continues until the pull has replayed every commit, and gives the result.
    /// Until then, later commits and some edits are not in the files.
    fn replay_all_commits(&mut self, before: &Seen) -> Seen {
        loop {
            let seen = Seen::now(&self.cluster);
            // A late edit also waits for a conflict in an earlier uncommitted edit of its file.
            let may_wait = !seen.waiting_edits.is_empty() && !self.late_word.is_subset(&seen.words)
                || self.has_set_ignored_file_aside(before, &seen);
            if !seen.is_stopped && !may_wait && !seen.lacks_room() {
                return seen;
            }
            if !seen.conflicts.is_empty() {
                // Outside a pull, `drop` is a way to take back a backout that conflicts.
                let last = if seen.is_pulling { "drop" } else { "commit -m Ours" };
                let command = ["land", "land -m Ours", "commit -m Ours", "pull", last];
                let refused =
                    self.cluster.run_in("work", command.choose(&mut self.hands.random).unwrap());
                assert_eq!(refused.code(), 3, "{refused}");
            }
            self.note_choices(&seen);
            self.resolve(&seen);
            // A land can set edits aside too, and `resolve` alone brings those back.
            if seen.is_pulling {
                let run = self.cluster.run_in("work", "pull --continue");
                assert!([0, 3].contains(&run.code()), "{run}");
            }
        }
    }

    /// The user may go on writing before the next command finishes the pull.
    fn interrupted_pull(&mut self) {
        self.has_chosen_own_version = false;
        let random = &mut self.hands.random;
        let killer = killer(CALLS.choose(random).unwrap(), random.random_range(1..6));
        let killer = if needs::programs(&["strace"]) { &killer } else { "" };
        let mut before = Seen::now(&self.cluster);
        log(killer);
        let run = self.cluster.shell(&format!("cd work; {killer} trunkline pull || exit"));
        if run.code() == 3 || has_reported_conflicts(&run) {
            self.note_choices(&Seen::now(&self.cluster));
        }
        let between = words_under(&self.work);
        let mut is_in_binary_file = false;
        if let Some(file) = self.hands.file(&self.work) {
            log(format!("insert in {file:?}"));
            let _ = self.hands.edit(&self.work.join(&file), 0);
            is_in_binary_file =
                fs::read(self.work.join(file)).is_ok_and(|bytes| bytes.contains(&0));
        }
        let inserted = &words_under(&self.work) - &between;
        // Editing a binary conflict resolves it, or needs `resolve` too if the pull had not reported
        // it yet. The word then goes into that commit, whose patch cannot show it, and the user's
        // later version of the file takes its place in the folder.
        let is_resolution = is_in_binary_file && {
            let mut seen = Seen::now(&self.cluster);
            let unreported =
                self.marked_and_others(&seen).1.into_iter().find(|it| seen.has_any(it, &inserted));
            if let Some(path) = unreported.filter(|_| seen.is_stopped) {
                self.note_choices(&seen);
                log(format!("resolve {path:?}"));
                self.cluster.run_in("work", &format!("resolve {path}")).ok();
                seen = Seen::now(&self.cluster);
            }
            seen.resolved.iter().any(|path| seen.has_any(path, &inserted))
        };
        before.words.extend(inserted.iter().filter(|_| !is_resolution).cloned());
        self.late_word = inserted;
        self.check("pull", &run, &before);
        self.late_word.clear();
    }

    /// Each file that a refusal names must be one that did not count, and must be as it was.
    fn check_ignored_in_the_way(&self, run: &Run, before: &Seen) {
        let (said, files) = (run.to_string(), snapshot(&self.work));
        let named = Vec::from_iter(said.lines().filter_map(|line| line.strip_prefix("- ")));
        assert!(!named.is_empty(), "{run}");
        for name in named {
            let path = Path::new(name);
            assert!(has_had_a_rule(path) && before.files[path] == files[path], "{run}");
            assert!(!before.since_base.contains_key(name) || before.is_deleted(name), "{run}");
        }
    }

    fn check(&mut self, command: &str, run: &Run, before: &Seen) {
        log(format!("$ {command}\n{}", run.to_string().split("Hint").next().unwrap().trim_end()));
        let is_refusal = REFUSALS.iter().any(|refusal| run.to_string().contains(refusal));
        assert!([0, 3, 137].contains(&run.code()) || is_refusal, "{run}");
        if run.to_string().contains(UNKNOWN_PATH) {
            let path = command.rsplit(' ').next().unwrap();
            let is_deleted = before.uncommitted.keys().any(|it| Path::new(it).starts_with(path));
            assert!(!before.files.contains_key(Path::new(path)) && !is_deleted, "{run}");
        }
        if run.to_string().contains(IGNORED_IN_THE_WAY) {
            self.check_ignored_in_the_way(run, before);
        }
        let after = self.replay_all_commits(before);
        self.committed_binary_files.extend(after.committed_binary_files());
        let (verb, is_done) = (command.split(' ').next().unwrap(), run.code() == 0);
        let vanished = &before.words - &after.words;
        assert!(verb == "backout" || !run.to_string().contains(RENAMED_ONTO_ANOTHER), "{run}");
        match verb {
            "land" if is_done && after.base > before.base => {
                self.check_land(command, before, &after)
            }
            "revert" => {
                let selected = Path::new(&command["revert ".len()..]);
                let [was, is] = [before, &after].map(|seen| {
                    let mut files = seen.files.clone();
                    files.retain(|path, _| path.starts_with(selected));
                    files
                });
                self.discarded.extend(removed_words(&was, &is));
            }
            "backout" => self.check_backout(&command["backout ".len()..], run, before, &after),
            _ => {}
        }
        if after.base > before.base || verb == "paths" {
            self.check_files(&after);
        }
        if verb == "pull" {
            let [was, is] =
                [before, &after].map(|it| Vec::from_iter(it.commits.iter().map(|it| &it.0)));
            assert_eq!(was, is, "the pull has changed which commits there are");
            let authors = after.authors();
            for (word, id) in before.authors().iter().filter(|it| !self.landed.contains(it.0)) {
                // A patch shows no words once the trunk has made the file binary. In the same way, an
                // earlier commit may have added the word unseen while the trunk's file was binary.
                let place = |id: &String| before.commits.iter().position(|it| it.0 == *id);
                let was_unseen = |first: &&String| {
                    place(first) < place(id) && before.changes_a_binary_file(first)
                };
                let is_given_up = self.has_chosen_own_version
                    && !authors.contains_key(word)
                    && after.displaced.contains(word);
                if after.changes_a_binary_file(id)
                    || authors.get(word).is_some_and(was_unseen)
                    || is_given_up
                {
                    continue;
                }
                assert_eq!(authors.get(word), Some(id), "{word} has left its commit");
            }
        }
        if verb == "backout" && is_done {
            let written = after.files.iter().filter(|(path, held)| {
                held.0 != "folder" && before.files.get(*path).is_some_and(|old| old != *held)
            });
            // A file outside a checkout's paths may have changed only by meeting the trunk's file.
            let written = written.filter(|(path, _)| {
                before.holds(path) || after.since_base.contains_key(path.to_str().unwrap())
            });
            for path in written.map(|(path, _)| path.to_str().unwrap()) {
                assert!(after.commits.last().unwrap().1.contains_key(path), "{path} is left out");
            }
        }
        let (none, given_up) = (Words::new(), self.given_up_for_own_version(before, &after));
        let asked = if verb == "revert" { &self.discarded } else { &given_up };
        assert_all_among(&vanished, &[&self.landed, asked], "have left the files");

        let is_amend = command.contains("--amend");
        if is_amend && before.resolved.is_empty() && !before.commits.is_empty() {
            let below = before.commits.len() - 1;
            assert_eq!(before.commits[..below], after.commits[..below], "amend went too deep");
        }
        // Both put the working file in the place of a committed version.
        let replaced =
            if is_amend || !before.resolved.is_empty() { &self.discarded } else { &none };
        let (committed, counted) = (after.committed(), after.counted(|_| true));
        let unshown = after.committed_over_binary_files();
        let kept = [&committed, &unshown, &after.words, &after.displaced, &self.landed, replaced];
        assert_all_among(&before.committed(), &kept, "have left the commits");
        let tracked = before.counted(|path| !before.is_new(path));
        assert_all_among(&tracked, &[&counted, &committed, &self.landed, asked], "no longer count");
        for line in after.commits.iter().flat_map(|it| it.1.values()).flat_map(|it| it.lines()) {
            assert!(!line.strip_prefix('+').is_some_and(is_marker), "a commit holds markers");
        }
        self.maybe_resolve(&after);
    }

    /// Whether an unmerged conflict is at a path that a commit beneath it or a late edit has
    /// written too. That happens when the trunk renames one of the user's files onto another. A
    /// backout may also take a file that a commit has written back to its old name.
    fn opposes_own_versions(&self, seen: &Seen) -> bool {
        // A commit's patch leaves out the edits that conflict or wait.
        let is_written = |path: &&String| {
            seen.commits.iter().any(|(_, patches)| patches.contains_key(*path))
                || seen.has_any(path, &self.late_word)
                || !seen.is_pulling && seen.is_new(path) && seen.newest_commit_deletes_own_file()
        };
        self.unmerged(seen).iter().any(is_written)
    }

    /// The words that have left the files in such a conflict. They must still be in a commit, on the
    /// trunk or in the `displaced` folder.
    fn given_up_for_own_version(&mut self, before: &Seen, after: &Seen) -> Words {
        if !self.has_chosen_own_version && !self.opposes_own_versions(after) {
            return Words::new();
        }
        let mut safe = &(&after.committed() | &after.displaced) | &self.landed;
        if after.commits.iter().any(|(id, _)| after.changes_a_binary_file(id)) {
            safe.extend(&before.in_committed_files() | &self.late_word);
        }
        for ((id, path), words) in &self.committed_binary_files {
            safe.extend(words.iter().filter(|_| after.writes_binary_file(id, path)).cloned());
        }
        let given_up = &(&before.words - &after.words) & &safe;
        self.discarded.extend(given_up.iter().cloned());
        given_up
    }

    /// The words that the land `seq` has added, to binary files too.
    fn words_added_by(&self, seq: u64, land: &Patches) -> Words {
        let mut words = signed(land.values(), '+');
        for (path, _) in land.iter().filter(|(_, patch)| is_binary(patch)) {
            let at =
                |seq| words_in(&self.cluster.run(&format!("cat {path} --at {seq}")).output.stdout);
            words.extend(&at(seq) - &at(seq - 1));
        }
        words
    }

    /// Notes the words that the backout of the land `seq` was asked to remove.
    fn check_backout(&mut self, seq: &str, run: &Run, before: &Seen, after: &Seen) {
        let land = patches(&self.cluster.run(&format!("show -p {seq} --json")).json()["patches"]);
        assert!(land.len() > 1 || !run.to_string().contains(RENAMED_ONTO_ANOTHER), "{run}");
        let [was, is] = [before, after].map(|it| signed(it.since_base.values(), '-'));
        self.discarded.extend(&is - &was);
        // After a local rename, the diff shows the land's words as removed from the old name already.
        let added = self.words_added_by(seq.parse().unwrap(), &land);
        self.discarded.extend(&removed_words(&before.files, &after.files) & &added);
    }

    fn check_land(&mut self, command: &str, before: &Seen, after: &Seen) {
        let ask = |command: String| self.cluster.run(&format!("{command} --json")).json();
        let newest_first =
            (before.base + 1..=after.base).rev().map(|seq| ask(format!("show -p {seq}")));
        let ours = newest_first.take_while(|land| land["message"] != "Theirs");
        let mut lands = Vec::from_iter(ours.map(|land| patches(&land["patches"])));
        lands.reverse();
        assert!(lands.iter().all(|land| !land.is_empty()), "a land is empty");
        let first = after.base - lands.len() as u64;
        let net = patches(&ask(format!("diff --from {first} --to {}", after.base))["changes"]);
        // The colleague's change to a file follows the user's uncommitted rename of that file.
        let theirs = patches(&ask(format!("diff --from {} --to {first}", before.base))["changes"]);
        let may_follow = !command.contains("-m")
            && theirs.keys().any(|it| before.uncommitted.contains_key(it) && before.is_deleted(it));

        let (below, commits_all) = (self.trunk_at(before.base), command.contains("-m"));
        let mut shown = Vec::from_iter(before.commits.iter().map(|it| it.1.clone()));
        shown.extend(commits_all.then(|| before.uncommitted.clone()));
        let paths = shown.iter().chain(&lands).flat_map(Patches::keys);
        for path in BTreeSet::from_iter(paths) {
            let history =
                |all: &[Patches]| Vec::from_iter(all.iter().filter_map(|it| it.get(path).cloned()));
            // Outside a checkout's paths, a new file first meets what the trunk has in its way.
            let is_met = |at: &Path| {
                let theirs = below.get(at).filter(|held| held.0 != "folder" || at == path);
                theirs.is_some() && !before.holds(at)
            };
            if Path::new(path).ancestors().any(is_met) {
                continue;
            }
            let is_landed = lands.iter().any(|land| land.contains_key(path));
            if is_landed && !(may_follow && before.is_new(path)) {
                let [was, is] = [before, after]
                    .map(|seen| seen.files.get(Path::new(path)).filter(|held| held.0 != "folder"));
                assert_eq!(was, is, "landing has changed the working file {path}");
            }
            let is_resolved = before.resolved.contains(path);
            if !is_resolved {
                assert_eq!(history(&lands), history(&shown), "{path} landed otherwise");
            }
            if commits_all || is_resolved || !before.uncommitted.contains_key(path) {
                assert_eq!(net.get(path), before.since_base.get(path), "{path} landed otherwise");
            }
        }
        let still_there = words_of(&self.trunk_at(after.base));
        let allowed = [&still_there, &self.discarded, &before.words, &before.displaced];
        let complaint = format!("were taken off the trunk unseen by {net:#?}");
        assert_all_among(&signed(net.values(), '-'), &allowed, &complaint);

        for (seq, land) in (first + 1..).zip(&lands) {
            self.landed.extend(self.words_added_by(seq, land));
        }
    }

    fn trunk_at(&mut self, seq: u64) -> Snapshot {
        Kind::Plain.make(&self.cluster, &format!("trunk --at {seq}"));
        let trunk = snapshot(&self.cluster.path("trunk"));
        self.cluster.run("release trunk").ok();
        self.landed.extend(words_of(&trunk));
        trunk
    }

    /// The files are the base's, but for those that are listed or ignored.
    fn check_files(&mut self, seen: &Seen) {
        let trunk = self.trunk_at(seen.base);
        for path in trunk.keys().chain(seen.files.keys()).filter(|path| seen.holds(path)) {
            let [theirs, ours] =
                [&trunk, &seen.files].map(|all| all.get(path).filter(|it| it.0 != "folder"));
            let name = path.to_str().unwrap();
            let is_deleted_by_commit =
                seen.is_deleted(name) && !seen.uncommitted.contains_key(name);
            let is_new = theirs.is_none() || is_deleted_by_commit;
            let may_be_ignored = is_new && path.iter().any(|name| name == "o");
            let is_listed = seen.since_base.contains_key(name);
            assert!(
                may_be_ignored
                    || is_listed == (ours != theirs)
                    || is_new && self.stays_hidden(path),
                "{path:?} holds {ours:?}, and the base {theirs:?}"
            );
        }
    }

    /// Whether this file has lost its rule, and `status` says that it stays hidden.
    fn stays_hidden(&self, path: &Path) -> bool {
        has_had_a_rule(path) && {
            let status = self.cluster.run_in("work", "status").to_string();
            let warning = status.split_once("stay hidden:\n").unwrap_or_default().1;
            // A long list is cut short.
            let mut listed = warning.lines().map(str::trim);
            listed.any(|line| Path::new(line) == path || line.starts_with("and "))
        }
    }

    /// The conflicted files that hold markers, and the others.
    fn marked_and_others<'s>(&self, seen: &'s Seen) -> (Vec<&'s String>, Vec<&'s String>) {
        let is_marked = |path: &String| {
            let file = self.work.join(path);
            !file.is_symlink()
                && fs::read_to_string(file).is_ok_and(|text| text.lines().any(is_marker))
        };
        seen.conflicts.iter().partition(|it| is_marked(it))
    }

    /// The conflicts in which the file is only the user's version. It has no markers, or it has met a
    /// symlink or a binary file, so that its markers are from an earlier conflict.
    fn unmerged<'s>(&self, seen: &'s Seen) -> Vec<&'s String> {
        let (marked, mut unmerged) = self.marked_and_others(seen);
        unmerged.extend(marked.into_iter().filter(|path| seen.replaces_link_or_binary_file(path)));
        unmerged
    }

    /// Where nothing was merged the user has been asked, and whatever they do next is their choice.
    fn note_choices(&mut self, seen: &Seen) {
        self.has_chosen_own_version |= self.opposes_own_versions(seen);
        let mut asked_about = self.unmerged(seen);
        // The trunk's version may have followed a local rename. `diff` shows it beneath the user's.
        let beneath = signed(asked_about.iter().filter_map(|it| seen.uncommitted.get(*it)), '-');
        self.discarded.extend(&beneath & &self.landed);
        // It shows no words beneath a binary file, but the commits that brought them there do.
        for path in &asked_about {
            self.discarded.extend(&seen.committed_beneath_binary_file(path) & &self.landed);
        }
        // If a commit had renamed the file too, `diff` shows that version as a deleted file.
        if asked_about.iter().any(|path| seen.is_new(path)) {
            self.discarded.extend(&seen.in_deleted_files_of_commits() & &self.landed);
        }
        // A file that the base lacks may have been merged with one of another name.
        let in_base = |path: &String| self.cluster.run(&format!("cat {path} --at {}", seen.base));
        if asked_about.iter().any(|path| in_base(path).code() != 0) {
            asked_about.extend(seen.since_base.keys().filter(|path| seen.is_deleted(path)));
        }
        self.discarded
            .extend(asked_about.into_iter().flat_map(|it| words_in(&in_base(it).output.stdout)));
    }

    /// Conflicts in uncommitted edits are often left open for a while, to meet other commands.
    fn maybe_resolve(&mut self, seen: &Seen) {
        self.note_choices(seen);
        if seen.conflicts.is_empty() {
            return;
        }
        if self.hands.random.random_bool(0.35) {
            let (to, marked) = (self.hands.path(), self.marked_and_others(seen).0);
            if let Some(from) = marked.first().filter(|_| self.hands.random.random()) {
                self.by_hand(|day| {
                    let outcome = fs::rename(day.work.join(from), day.work.join(&to));
                    format!("mv {from:?} {to:?}: {outcome:?}")
                });
            }
            return;
        }
        self.resolve(seen);
    }

    /// Keeps both sides of every conflict that has markers, and our side of the others.
    fn resolve(&mut self, seen: &Seen) {
        for path in self.marked_and_others(seen).0 {
            let text = fs::read_to_string(self.work.join(path)).unwrap();
            fs::write(self.work.join(path), without_markers(&text)).unwrap();
        }
        log(format!("resolve {:?}", seen.conflicts));
        let answer = self.cluster.run_in("work", "resolve . --json").json();
        // A conflicted file that is gone must be resolved by name if it may have become another file.
        let is_skipped =
            |path: &&String| !answer["resolved"].as_array().unwrap().iter().any(|it| it == *path);
        let is_gone =
            |path: &&String| seen.files.get(Path::new(path)).is_none_or(|held| held.0 == "folder");
        for path in seen.conflicts.iter().filter(is_skipped).filter(is_gone) {
            self.cluster.run_in("work", &format!("resolve {path}")).ok();
        }
    }
}

fn work_for_a_day(kind: Kind) {
    work_for_a_day_with(kind, random);
}

fn work_for_a_day_with(kind: Kind, random: fn() -> StdRng) {
    if !kind.is_possible() {
        return;
    }
    let _reminder = SeedReminder;
    let mut day = Day::new(random());
    day.cluster.land("Start", &[("a/a", "w-a\n"), ("b/b", "w-b\n")]);
    day.trunk_at(1);
    day.colleague(30);
    let is_sparse = kind != Kind::Mount && day.hands.random.random_bool(0.6);
    kind.make(&day.cluster, if is_sparse { "work a b" } else { "work" });
    let step_count = std::env::var("TRUNKLINE_STEPS").map_or(80, |it| it.parse().unwrap());
    (0..step_count).for_each(|_| day.step());
}

#[test]
fn a_commit_keeps_the_words_that_a_pulled_binary_file_hides_from_its_patch() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "w-a\n")]);
    cluster.land("Theirs", &[("b", "\0\nw-theirs\n")]);
    Kind::Plain.make(&cluster, "work --at 1");
    for text in ["w-1\nw-2\nw-3\n", "w-1\nw-2\n"] {
        cluster.write("work/b", text);
        cluster.run_in("work", "commit -m Ours").ok();
    }
    cluster.write("work/b", "w-1\n");
    assert!(Seen::now(&cluster).committed_over_binary_files().is_empty());
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    cluster.run_in("work", "resolve b").ok();
    cluster.run_in("work", "pull --continue").ok();
    assert_eq!(Seen::now(&cluster).committed_over_binary_files(), words_in(b"w-2\nw-3\n"));
    cluster.run_in("work", "land").ok();
    assert_eq!(cluster.run("cat b --at 3").output.stdout, b"w-1\nw-2\nw-3\n");
    assert_eq!(cluster.run("cat b --at 4").output.stdout, b"w-1\nw-2\n");
    assert_eq!(cluster.read("work/b"), "w-1\n");
}

#[test]
fn an_ignored_file_that_waits_for_a_pulled_conflict_comes_back() {
    for kind in Kind::all() {
        let mut day = Day::new(StdRng::seed_from_u64(0));
        day.cluster.land("Start", &[(".gitignore", "o\n"), ("a", "w-a\n")]);
        kind.make(&day.cluster, "work");
        Kind::Plain.make(&day.cluster, "theirs");
        day.cluster.shell("cd theirs; mv a o; trunkline track o; trunkline land -m Theirs").ok();
        day.cluster.shell("cd work; mv a o; echo w-ours >> o").ok();
        day.trunk_at(1);

        let before = Seen::now(&day.cluster);
        let run = day.cluster.run_in("work", "pull");
        assert_eq!(Seen::now(&day.cluster).waiting_edits, ["o"]);
        assert!(!day.cluster.read("work/o").contains("w-ours"));
        day.check("pull", &run, &before);
        assert!(words_under(&day.work).contains("w-ours"));
    }
}

#[test]
fn a_day_in_a_plain_checkout() {
    work_for_a_day(Kind::Plain);
}

#[test]
fn a_day_in_an_overlay() {
    work_for_a_day(Kind::Overlay);
}

#[test]
fn a_day_in_a_mount() {
    work_for_a_day(Kind::Mount);
}

/// The trunk's words follow a commit's rename, and a new file takes the old name. The next commit
/// has made the renamed file binary, and the user keeps that version when the pull asks.
#[test]
fn a_day_on_which_a_binary_file_is_chosen_over_words_that_followed_a_rename() {
    work_for_a_day_with(Kind::Mount, || StdRng::seed_from_u64(910157));
}
