//! What must be true after a round, given only what the user did and was told.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Output;

use serde_json::Value;

use super::actions::{Edit, Outcome, Verb};
use super::trunk::Trunk;
use super::{Kind, User};

/// A project has this folder, `theirs`, where only a colleague lands, and `untouched`.
pub const EDITED_FOLDER: &str = "ours";
/// The files of the edited folder that the user may delete.
pub const OLD_FILE_COUNT: usize = 8;
const UNTOUCHED_FILE_COUNT: usize = 20;
const START: &str = "start\n";
const IGNORE_RULES: &str = "*.tmp\nout\n";
/// The test's own file in the state folder, which tells a working copy from a new one in its place.
const WITNESS: &str = ".trunkline/witness";

/// How far a line has surely come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    /// Its edit was not acknowledged, or the user has asked to throw it away.
    Optional,
    Written,
    Committed,
    Landed,
}

#[derive(Default)]
pub struct Expectations {
    /// The lines that the user has tried to write, by file.
    lines: BTreeMap<String, BTreeMap<String, Progress>>,
    /// The files that the user has tried to delete.
    deleted: BTreeSet<String>,
    /// The change ids of the acknowledged commits that have not been seen on the trunk, oldest first.
    commits: Vec<String>,
    colleagues_text: String,
}

impl Expectations {
    pub fn of_new_project(trunk: &Trunk, project: &str) -> Self {
        let untouched = (0..UNTOUCHED_FILE_COUNT).map(|n| format!("untouched/{n}"));
        let old = (0..OLD_FILE_COUNT).map(|n| format!("{EDITED_FOLDER}/old-{n}"));
        let files =
            untouched.chain(old).chain(["theirs/file".to_owned()]).map(|path| (path, START));
        let files = files.chain([(format!("{EDITED_FOLDER}/.gitignore"), IGNORE_RULES)]);
        trunk.land(files.map(|(path, text)| (format!("{project}/{path}"), text.to_owned())));
        Expectations { colleagues_text: START.to_owned(), ..Default::default() }
    }

    pub fn let_a_colleague_land(&mut self, trunk: &Trunk, project: &str) {
        self.colleagues_text += "more\n";
        trunk.land([(format!("{project}/theirs/file"), self.colleagues_text.clone())]);
    }

    fn all_lines(&mut self) -> impl Iterator<Item = (&String, &String, &mut Progress)> {
        self.lines
            .iter_mut()
            .flat_map(|(file, lines)| lines.iter_mut().map(move |(line, at)| (file, line, at)))
    }

    /// Takes in what two actions that ran at once have promised, whichever came first.
    fn record(&mut self, outcomes: &[Outcome; 2]) {
        let with_verb = |verb| outcomes.iter().filter(move |it| it.action.verb == verb);
        if with_verb(Verb::Drop).next().is_some() {
            let committed = self.all_lines().filter(|(.., at)| **at == Progress::Committed);
            committed.for_each(|(.., at)| *at = Progress::Written);
        }
        for revert in with_verb(Verb::Revert) {
            let lines = self.lines.entry(revert.action.file.clone()).or_default().values_mut();
            lines.filter(|at| **at == Progress::Written).for_each(|at| *at = Progress::Optional);
        }
        // A command covers the edits of earlier rounds and its own, but perhaps not the other action's.
        let reached = |outcome: &Outcome, at: Progress| match outcome.action.verb {
            _ if !outcome.succeeded() || at == Progress::Optional => at,
            Verb::LandAll => Progress::Landed,
            Verb::Land if at == Progress::Committed => Progress::Landed,
            Verb::Commit | Verb::Amend if with_verb(Verb::Drop).next().is_none() => {
                at.max(Progress::Committed)
            }
            _ => at,
        };
        for (.., at) in self.all_lines() {
            *at = reached(&outcomes[0], *at).max(reached(&outcomes[1], *at));
        }
        for outcome in outcomes {
            match &outcome.action.edit {
                Some(Edit::Append { file, line } | Edit::Replace { file, line }) => {
                    let is_kept = outcome.is_edit_synced && outcome.action.verb != Verb::Revert;
                    let at = reached(
                        outcome,
                        if is_kept { Progress::Written } else { Progress::Optional },
                    );
                    self.lines.entry(file.clone()).or_default().insert(line.clone(), at);
                }
                Some(Edit::Delete { file }) => drop(self.deleted.insert(file.clone())),
                None => {}
            }
            if outcome.action.verb == Verb::Commit && outcome.succeeded() {
                self.commits.push(outcome.json()["change_id"].as_str().unwrap().to_owned());
            }
        }
    }

    /// Checks that `text` has every line that has come as far as `place`, and only lines that the
    /// user wrote, each once. The lines that it has must stay from now on.
    #[track_caller]
    fn check_file(&mut self, file: &str, text: &str, place: Progress) {
        let (lines, mut seen) = (self.lines.get_mut(file).unwrap(), BTreeSet::new());
        for line in text.lines() {
            assert!(
                lines.contains_key(line) && seen.insert(line),
                "STRAY in {file} ({place:?}): {line:?}"
            );
        }
        for (line, at) in lines {
            let is_there = seen.contains(line.as_str());
            assert!(
                is_there || *at < place,
                "LOST from {file} ({place:?}): {line:?}, which was {at:?}"
            );
            *at = if is_there { place.max(*at) } else { *at };
        }
    }
}

fn has_verb(outcomes: &[Outcome; 2], verb: Verb) -> bool {
    outcomes.iter().any(|outcome| outcome.action.verb == verb)
}

impl User<'_> {
    /// Gives whether the working copy is there.
    pub(super) fn check_first_round(&mut self, outcomes: &[Outcome; 2]) -> bool {
        self.check_trunk();
        if has_verb(outcomes, Verb::Release) || has_verb(outcomes, Verb::ForceRelease) {
            return false;
        }
        // Whatever was killed, running the command again either makes it or finds it made.
        if !outcomes.iter().any(|it| it.action.verb == Verb::Make && it.succeeded()) {
            self.run_alone(Verb::Make);
        }
        let status = self.status().expect("the working copy cannot be made");
        fs::write(self.root.join(WITNESS), "").unwrap();
        self.check_working_copy(&status, 0);
        true
    }

    /// Gives whether the working copy is still there.
    pub(super) fn check_round(&mut self, outcomes: &[Outcome; 2]) -> bool {
        self.expected.record(outcomes);
        let is_released = |it: &Outcome| {
            matches!(it.action.verb, Verb::Release | Verb::ForceRelease) && it.succeeded()
        };
        if outcomes.iter().any(is_released)
            && !has_verb(outcomes, Verb::Make)
            && !has_verb(outcomes, Verb::Resume)
        {
            assert!(!self.root.exists(), "a released working copy is back");
        }
        if has_verb(outcomes, Verb::ForceRelease) {
            self.check_trunk();
            return false;
        }
        let status = self.status().filter(|_| self.root.join(WITNESS).exists());
        let releases = || outcomes.iter().filter(|it| it.action.verb == Verb::Release);
        let drop_count = outcomes.iter().filter(|it| it.action.verb == Verb::Drop).count();
        match &status {
            Some(status) => {
                assert!(
                    !releases().any(Outcome::succeeded),
                    "a released working copy is still there"
                );
                self.check_trunk();
                self.check_working_copy(status, drop_count);
            }
            None => {
                assert!(releases().next().is_some(), "LOST: the whole working copy");
                self.check_all_has_landed(outcomes, drop_count);
            }
        }
        status.is_some()
    }

    fn run_alone(&mut self, verb: Verb) -> Option<Output> {
        let (line, is_inside) = self.command_line(verb, "").unwrap();
        let output = self.run(&line, is_inside);
        if !output.as_ref().is_some_and(|output| output.status.success()) || verb != Verb::Status {
            let said = output.as_ref().map(|output| String::from_utf8_lossy(&output.stdout));
            self.story.push(format!("then {verb:?}: {}", said.unwrap_or_default().trim()));
        }
        output.filter(|output| output.status.success())
    }

    /// Brings the working copy back as its user would, if a kill or a reboot has taken it away.
    fn status(&mut self) -> Option<Value> {
        let output = self.run_alone(Verb::Status).or_else(|| {
            self.run_alone(Verb::Resume)?;
            self.run_alone(Verb::Status)
        })?;
        Some(serde_json::from_slice(&output.stdout).unwrap())
    }

    fn check_all_has_landed(&mut self, outcomes: &[Outcome; 2], drop_count: usize) {
        // A release that was cut short must not take the rest of the work when it is run again.
        self.run_alone(Verb::Release);
        // A line that was saved during the release has landed, unless the release has kept its file.
        let is_kept = |it: &Outcome, line: &str| {
            let mut search = self.cluster.command("grep");
            search.args(["-rqF", "--include=.trunkline-*", "--include", &it.action.file, line]);
            search.arg(&self.root).output().unwrap().status.success()
        };
        let unlanded = outcomes.iter().filter_map(|it| {
            it.action.line().filter(|line| !it.is_edit_in_place || is_kept(it, line))
        });
        let unlanded = Vec::from_iter(unlanded);
        for (_, line, at) in self.expected.all_lines() {
            if *at == Progress::Committed || *at == Progress::Written && !unlanded.contains(&line) {
                *at = Progress::Landed;
            }
        }
        self.check_trunk();
        self.check_commits(&[], drop_count);
    }

    fn check_commits(&mut self, stack: &[&str], drop_count: usize) {
        let left = self.expected.commits.extract_if(.., |id| !stack.contains(&id.as_str()));
        let lost = Vec::from_iter(left.filter(|id| !self.trunk.has_landed(id)));
        assert!(lost.len() <= drop_count, "LOST: the commits {lost:?}");
    }

    fn check_trunk(&mut self) {
        let (head, project) = (self.trunk.head(), &self.project);
        let list = |folder: &str| self.trunk.list(head, &format!("{project}/{folder}"));
        let is_as_at_start =
            |entry: &(String, u64)| *entry == ("file".to_owned(), START.len() as u64);
        let intact_count = list("untouched").values().filter(|it| is_as_at_start(it)).count();
        assert_eq!(
            intact_count, UNTOUCHED_FILE_COUNT,
            "STRAY: untouched files have changed on the trunk"
        );
        let theirs = self.trunk.file(head, &format!("{project}/theirs/file"));
        assert_eq!(
            theirs.as_ref(),
            Some(&self.expected.colleagues_text),
            "STRAY: the colleague's file"
        );

        let mut ours = list(EDITED_FOLDER);
        assert!(ours.remove(".gitignore").is_some(), "STRAY: the ignore rules were deleted");
        for old in (0..OLD_FILE_COUNT).map(|n| format!("old-{n}")) {
            let is_right = ours
                .remove(&old)
                .map_or(self.expected.deleted.contains(&old), |it| is_as_at_start(&it));
            assert!(is_right, "STRAY: {old} has changed on the trunk");
        }
        for file in Vec::from_iter(self.expected.lines.keys().cloned()) {
            let read = |_| self.trunk.file(head, &format!("{project}/{EDITED_FOLDER}/{file}"));
            let text = ours.remove(&file).and_then(read).unwrap_or_default();
            self.expected.check_file(&file, &text, Progress::Landed);
        }
        assert!(ours.is_empty(), "STRAY on the trunk: {ours:?}");
    }

    fn check_working_copy(&mut self, status: &Value, drop_count: usize) {
        let project = self.root.join(&self.project);
        let edited = format!("{}/{EDITED_FOLDER}/", self.project);
        for change in status["changes"].as_array().unwrap() {
            let file = change["path"].as_str().unwrap().strip_prefix(&edited).unwrap_or_default();
            let is_the_users =
                self.expected.lines.contains_key(file) || self.expected.deleted.contains(file);
            assert!(is_the_users, "STRAY in status: {change}");
        }
        for file in Vec::from_iter(self.expected.lines.keys().cloned()) {
            let text =
                fs::read_to_string(project.join(EDITED_FOLDER).join(&file)).unwrap_or_default();
            self.expected.check_file(&file, &text, Progress::Written);
        }
        let commits = status["commits"].as_array().unwrap();
        self.check_commits(
            &Vec::from_iter(commits.iter().map(|it| it["change_id"].as_str().unwrap())),
            drop_count,
        );

        // A mount or an overlay could show an old version, which `status` would not look at.
        match fs::read_to_string(project.join("theirs/file")) {
            Ok(shown) => {
                let (base, path) =
                    (status["base"].as_u64().unwrap(), format!("{}/theirs/file", self.project));
                assert_eq!(
                    Some(shown),
                    self.trunk.file(base, &path),
                    "STRAY: a version of another number"
                );
            }
            Err(cause) => {
                assert_ne!(self.kind, Kind::Mount, "only a checkout can be narrowed: {cause}")
            }
        }
    }

    /// A land that was killed may reach the trunk only now, so the trunk is checked once more.
    pub(super) fn remove_working_copy(&mut self) {
        self.run_alone(Verb::ForceRelease);
        self.check_trunk();
    }
}
