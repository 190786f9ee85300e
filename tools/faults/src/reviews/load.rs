//! Clients that bring a draft to the point where it may land, and then race its submit.
//!
//! The server's own list of needs tells them what to provide. So if the server overlooks a need, the
//! draft is submitted without it, and the checker finds the land.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::exchange::{ADMINISTRATOR, Body, Draft, Files, Need, Reply, Request, Revision};
use super::team::Team;
use crate::change::{Content, Mode};

const PEOPLE: [&str; 9] =
    ["ada", "bob", "cy", "dee", "eve", "fay", "ada-agent", "bob-agent", "cy-agent"];
/// Lands without a draft wherever a policy allows that.
const BOT: &str = "bot";
/// Each check, and the token that may report it.
const CHECKS: [(&str, &str); 2] = [("test", "ci"), ("lint", "linter")];
const PROJECTS: u64 = 24;
/// The folders of a project. The first two may have a policy.
const FOLDERS: [&str; 3] = ["", "/sub", "/sub/deep"];
const FILES_PER_FOLDER: u64 = 4;
/// The lines of a shared file that are edited. A line that never changes follows each.
const EDITED_LINES: usize = 6;
/// How often one stack is submitted before its author gives up.
const ROUNDS_MAX: usize = 4;

/// Makes the tokens, and lands the first policies and the shared files.
pub async fn prepare(team: &Team, random: &mut StdRng) -> Result<()> {
    let names = PEOPLE.into_iter().chain([ADMINISTRATOR, BOT]).chain(CHECKS.map(|check| check.1));
    // An agent's token needs its person's.
    let (people, agents): (Vec<_>, Vec<_>) =
        names.partition(|name| super::exchange::person(name) == *name);
    for names in [people, agents] {
        try_join_all(names.into_iter().map(|name| team.add_member(name))).await?;
    }
    let mut files = Files::from([("POLICY".into(), Some(policy("", "first", random)))]);
    for project in 0..PROJECTS {
        let folder = format!("p{project}");
        files.insert(format!("{folder}/POLICY"), Some(policy(&folder, "first", random)));
        for (inner, file) in
            FOLDERS.iter().flat_map(|it| (0..FILES_PER_FOLDER).map(move |n| (it, n)))
        {
            let lines = (0..EDITED_LINES).map(|line| format!("line {line}\nafter {line}\n"));
            files.insert(format!("{folder}{inner}/f{file}"), Some(Body::Text(lines.collect())));
        }
    }
    let land =
        Request::Land { id: "first".into(), base: 0, files, unchanged: vec![], overrides: true };
    let answer = team.settle(ADMINISTRATOR, &land).await;
    ensure!(answer.is_ok(), "the first land failed: {answer:?}");
    Ok(())
}

/// A random policy. Its first line is unique, so that two edits of one policy never merge.
fn policy(folder: &str, tag: &str, random: &mut StdRng) -> Body {
    let mut text = format!("# {tag}\n");
    let mut some = |count| Vec::from_iter(PEOPLE.choose_multiple(random, count).copied());
    if folder.is_empty() {
        let (leads, crew) = (some(2), some(3));
        text += "owners = ['@leads']\nmax_file_bytes = 4_000_000\n";
        return Body::Text(text + &format!("[groups]\nleads = {leads:?}\ncrew = {crew:?}\n"));
    }
    let mut owners = some(3);
    owners.extend(random.random_ratio(1, 3).then_some("@crew"));
    text += &format!("owners = {owners:?}\n");
    let optional = [
        (60, format!("approvals = {}\n", [0, 1, 1, 2][random.random_range(0..4)])),
        (25, "inherit = false\n".into()),
        (70, format!("direct = ['{BOT}']\n")),
        (15, "max_file_bytes = 5_000\n".into()),
        (45, "[check.test]\nby = 'ci'\n".into()),
        (15, "[check.lint]\nby = 'linter'\n".into()),
    ];
    text.extend(optional.into_iter().filter(|it| random.random_ratio(it.0, 100)).map(|it| it.1));
    Body::Text(text)
}

/// The id of a draft, and the path of one of its files.
pub type DraftFile = (String, String);

/// A draft as its author knows it.
#[derive(Clone)]
struct Saved {
    id: String,
    version: u64,
    /// The files of the last save, and that save's base and parent.
    files: Files,
    base: u64,
    parent: Option<u64>,
    approvers: Vec<&'static str>,
}

/// One request of a race.
enum Move {
    Send(String, Request),
    Revoke(String),
}

/// Works on one stack at a time.
pub struct Worker<'a> {
    team: &'a Team,
    random: StdRng,
    submits: &'a AtomicU64,
    /// If set, the worker holds each stack back until about the week in which it expires.
    week: Option<Duration>,
    project: u64,
    /// From the bottom to the top.
    stack: Vec<Saved>,
}

impl<'a> Worker<'a> {
    /// A worker that adds the submits that it makes to `submits`. With a `week`, they race expiry too.
    pub fn new(
        team: &'a Team,
        random: StdRng,
        submits: &'a AtomicU64,
        week: Option<Duration>,
    ) -> Self {
        Self { team, random, submits, week, project: 0, stack: Vec::new() }
    }

    /// Saves a stack and tries to land it. Gives its drafts.
    pub async fn work_on_a_stack(&mut self) -> Vec<DraftFile> {
        self.project = self.random.random_range(0..PROJECTS);
        self.stack.clear();
        let author = self.anyone();
        if self.save_stack(author).await.is_some() {
            if let Some(week) = self.week {
                self.wait_for_expiry(week).await;
            }
            for _ in 0..ROUNDS_MAX {
                if self.round(author).await.is_none() {
                    break;
                }
            }
            self.read_a_version().await;
        }
        if self.random.random_ratio(1, 3) {
            let (by, land) = self.direct_land(None).await;
            let _ = self.team.settle(by, &land).await;
        }
        let last_file =
            |draft: &Saved| Some((draft.id.clone(), draft.files.keys().last()?.clone()));
        self.stack.iter().filter_map(last_file).collect()
    }

    /// Returns shortly before a week begins in which the stack may expire, and its contents be deleted.
    async fn wait_for_expiry(&mut self, week: Duration) {
        let week_now = async || {
            let url = &self.team.client.shared.access.replicas[0];
            self.team.client.api.metric(url, "trunkline_staging_week").await.unwrap_or(f64::MAX)
        };
        let (last, deadline) = (week_now().await + 5.0, Instant::now() + 7 * week);
        while week_now().await < last && Instant::now() < deadline {
            sleep(week / 50).await;
        }
        sleep(week.mul_f64(self.random.random_range(0.8..1.0))).await;
    }

    async fn save_stack(&mut self, author: &str) -> Option<()> {
        let (min, fresh) = (self.team.client.newest(), self.random.random_ratio(1, 4));
        let base = self.team.client.head(self.team.any_url(), min, fresh).await.unwrap_or(min);
        for _ in 0..[1, 1, 1, 1, 2, 2, 3][self.random.random_range(0..7)] {
            let (id, parent) = (self.team.unique("draft"), self.stack.last().map(|it| it.version));
            let at = parent.map_or(Revision::Trunk(base), Revision::Version);
            let mut files = self.new_files(at).await;
            // The drafts of a stack often edit the same file.
            let beneath = self.stack.last().and_then(|it| shared_file_of(&it.files));
            if let Some(path) = beneath.filter(|_| self.random.random()) {
                files.extend(self.edit(at, path).await);
            }
            if self.random.random_ratio(1, 25) {
                files.extend([self.new_policy()]);
            }
            let tag = self.team.unique("save");
            let save = Request::Save {
                id: id.clone(),
                tag,
                base,
                parent,
                replaces: None,
                files: files.clone(),
            };
            let Ok(Reply::Number(version)) = self.team.settle(author, &save).await else {
                return None;
            };
            self.stack.push(Saved { id, version, files, base, parent, approvers: Vec::new() });
        }
        Some(())
    }

    /// Provides what the stack needs, and races one submit. Gives `None` if the work is over.
    async fn round(&mut self, author: &'static str) -> Option<()> {
        let mut needs = self.refresh().await?.needs;
        if needs.iter().any(|need| need.kind == "rebase") {
            self.team.settle(author, &self.rebase()).await.ok()?;
            needs = self.refresh().await?.needs;
        }
        let mut providing = Vec::from_iter(needs.iter().flat_map(|need| self.provide(need)));
        let wait = self.random.random_ratio(2, 5);
        // A waiting submit is sent first. The race is then between its last need and the rivals.
        let last_need = if wait || self.random.random_ratio(1, 6) { providing.pop() } else { None };
        self.race(providing, Duration::ZERO).await;

        let mut by = String::from(if self.random.random() { author } else { self.anyone() });
        let mut moves = Vec::from_iter(last_need);
        let overrides = !wait && self.random.random_ratio(1, 60);
        let temporary = self.team.unique("temporary");
        if overrides {
            by = ADMINISTRATOR.into();
        } else if self.random.random_ratio(1, 30) && self.team.add_member(&temporary).await.is_ok()
        {
            by = temporary.clone();
        }
        let top = self.stack.last()?.clone();
        let (tag, version) =
            (self.team.unique("submit"), self.random.random::<bool>().then_some(top.version));
        let submit = Request::Submit { id: top.id, tag, version, wait, overrides };
        self.submits.fetch_add(1, Ordering::Relaxed);
        // The time that a request takes now sets the spread, so that races are tight on any machine.
        let began = Instant::now();
        let _ = self.team.client.head(self.team.any_url(), 0, true).await;
        let mut spread = (2 * began.elapsed()).min(Duration::from_millis(100));
        if wait && !moves.is_empty() {
            let _ = self.team.settle(&by, &submit).await;
        } else {
            moves.push(Move::Send(by.clone(), submit));
        }
        if by == temporary && self.random.random() {
            self.team.revoke(&temporary).await;
        } else if by == temporary {
            // The command needs this long to start.
            spread += Duration::from_millis(100);
            moves.push(Move::Revoke(temporary));
        }
        for _ in 0..self.random.random_range(1..=2) {
            moves.extend(self.rival(author).await);
        }
        self.race(moves, spread).await;
        Some(())
    }

    /// Sends each request at a random moment within `spread`.
    async fn race(&mut self, moves: Vec<Move>, spread: Duration) {
        let team = self.team;
        let delays = Vec::from_iter(moves.iter().map(|_| spread.mul_f64(self.random.random())));
        let racing = moves.into_iter().zip(delays).map(|(next, delay)| async move {
            sleep(delay).await;
            match next {
                Move::Send(by, request) => drop(team.settle(&by, &request).await),
                Move::Revoke(name) => team.revoke(&name).await,
            }
        });
        join_all(racing).await;
    }

    /// Learns the newest version of each draft, and gives the top draft unless it has landed or expired.
    async fn refresh(&mut self) -> Option<Draft> {
        let mut top = None;
        for saved in &mut self.stack {
            let show = Request::Show { id: saved.id.clone() };
            let Ok(Reply::Draft(draft)) = self.team.settle(ADMINISTRATOR, &show).await else {
                return None;
            };
            saved.version = draft.versions.last()?.version.0;
            top = Some(draft);
        }
        top.filter(|draft| draft.seq.is_none())
    }

    /// The requests that meet a need. A few come from tokens that must not count.
    fn provide(&mut self, need: &Need) -> Vec<Move> {
        let Some(index) = self.stack.iter().position(|it| it.id == need.id) else { return vec![] };
        let mut who =
            Vec::from_iter(PEOPLE.into_iter().filter(|name| need.who.iter().any(|it| it == name)));
        if self.random.random_ratio(1, 6) {
            who = PEOPLE.to_vec();
        }
        match (need.kind.as_str(), &need.check) {
            ("approval" | "unblock", _) => {
                let count = self.random.random_range(1..=2);
                let voters = Vec::from_iter(who.choose_multiple(&mut self.random, count).copied());
                self.stack[index].approvers.extend(&voters);
                voters.into_iter().map(|by| self.vote(index, by, Some("approve"))).collect()
            }
            ("check", Some(name)) if name.contains(':') => vec![self.report(index, name, true)],
            // Another policy may define the bare name before the result arrives.
            ("check", Some(name)) => self.report_for_each_policy(index, name, true),
            _ => Vec::new(),
        }
    }

    /// Requests that may take away the stack's right to land.
    async fn rival(&mut self, author: &'static str) -> Vec<Move> {
        let index = self.random.random_range(0..self.stack.len());
        let (saved, anyone) = (self.stack[index].clone(), self.anyone());
        let approver = saved.approvers.choose(&mut self.random).copied().unwrap_or(anyone);
        let request = match self.random.random_range(0..100) {
            0..18 => self.vote(index, approver, Some("withdraw")),
            18..30 => self.vote(index, approver, Some("block")),
            30..34 => self.vote(index, anyone, None),
            34..44 => return self.report_for_each_policy(index, "test", false),
            44..58 => {
                let Saved { id, version, mut files, base, parent, .. } = saved;
                // An approver who saves a version becomes an author, even with the same files.
                let by = if self.random.random_ratio(1, 3) { approver } else { author };
                if let Some(path) =
                    shared_file_of(&files).filter(|_| self.random.random_ratio(2, 3))
                {
                    let text = files[&path].as_ref().map(Body::text).unwrap_or_default();
                    files.insert(path, Some(self.with_a_new_line(&text)));
                }
                let tag = self.team.unique("save");
                Move::Send(
                    by.into(),
                    Request::Save { id, tag, base, parent, replaces: Some(version), files },
                )
            }
            58..66 => Move::Send(anyone.into(), self.rebase()),
            66..86 => {
                let (path, mut body) = self.new_policy();
                let (id, base) = (self.team.unique("policy"), self.team.client.newest());
                if path.contains("sub") && self.random.random_ratio(1, 3) {
                    let read = Request::File { at: Revision::Trunk(base), path: path.clone() };
                    if self.team.settle(ADMINISTRATOR, &read).await.is_ok() {
                        body = None;
                    }
                }
                let by = if self.random.random_ratio(1, 8) { BOT } else { ADMINISTRATOR };
                let files = Files::from([(path, body)]);
                Move::Send(
                    by.into(),
                    Request::Land { id, base, files, unchanged: vec![], overrides: false },
                )
            }
            // The checker tells two submits of one stack apart by their tokens.
            86..90 if index + 1 < self.stack.len() => {
                let tag = self.team.unique("submit");
                let submit = Request::Submit {
                    id: saved.id,
                    tag,
                    version: None,
                    wait: false,
                    overrides: false,
                };
                Move::Send("ci".into(), submit)
            }
            _ => {
                let (by, land) = self.direct_land(shared_file_of(&saved.files)).await;
                Move::Send(by.into(), land)
            }
        };
        vec![request]
    }

    async fn direct_land(&mut self, path: Option<String>) -> (&'static str, Request) {
        let age = [0, 0, 0, self.random.random_range(0..40)][self.random.random_range(0..4)];
        let base = self.team.client.newest().saturating_sub(age).max(1);
        let files = match path {
            Some(path) => self.edit(Revision::Trunk(base), path).await.into_iter().collect(),
            None => self.new_files(Revision::Trunk(base)).await,
        };
        let folder = self.folder();
        let asserted =
            [self.shared_file(), format!("{folder}/POLICY"), format!("{folder}/absent/x"), folder];
        let count = self.random.random_range(0..3);
        let unchanged = asserted.choose_multiple(&mut self.random, count).cloned().collect();
        let by = [BOT, BOT, BOT, self.anyone(), ADMINISTRATOR][self.random.random_range(0..5)];
        let overrides = by == ADMINISTRATOR && self.random.random();
        (by, Request::Land { id: self.team.unique("land"), base, files, unchanged, overrides })
    }

    /// Reads a file of a version from two nodes, on its own base and over the head.
    async fn read_a_version(&mut self) {
        let Some(saved) = self.stack.choose(&mut self.random).cloned() else { return };
        let path = shared_file_of(&saved.files).unwrap_or_else(|| self.shared_file());
        for at in [
            Revision::Version(saved.version),
            Revision::Over(self.team.client.newest(), saved.version),
        ] {
            let read = Request::File { at, path: path.clone() };
            let _ = tokio::join!(self.team.settle(BOT, &read), self.team.settle(BOT, &read));
        }
    }

    /// An edit of a shared file, a new file, or both.
    async fn new_files(&mut self, at: Revision) -> Files {
        let mut files = Files::new();
        if self.random.random_ratio(2, 3) {
            let path = self.shared_file();
            files.extend(self.edit(at, path).await);
        }
        if files.is_empty() || self.random.random_ratio(1, 3) {
            // Few seeds are in use at a time, and old ones return. So drafts and lands share contents,
            // some of which only expired drafts have held.
            let newest = self.submits.load(Ordering::Relaxed) as u32 / 4;
            let seed = self.random.random_range(0..=newest);
            let (seed, size) = match self.random.random_range(0..100) {
                0 => (seed / 16, 2_500_000),
                1..20 => (seed, 20_000),
                _ => (seed, 1500),
            };
            let path = format!("{}/{}", self.folder(), self.team.unique("new"));
            files.insert(path, Some(Body::Generated(Content { seed, size, mode: Mode::File })));
        }
        files
    }

    async fn edit(&mut self, at: Revision, path: String) -> Option<(String, Option<Body>)> {
        let read = Request::File { at, path: path.clone() };
        let Ok(Reply::File(_, text)) = self.team.settle(BOT, &read).await else { return None };
        Some((path, Some(self.with_a_new_line(&text))))
    }

    fn with_a_new_line(&mut self, text: &str) -> Body {
        let (edited, new) =
            (2 * self.random.random_range(0..EDITED_LINES), self.team.unique("edit"));
        let lines = text.lines().enumerate().map(|(n, line)| if n == edited { &new } else { line });
        Body::Text(lines.flat_map(|line| [line, "\n"]).collect())
    }

    fn new_policy(&mut self) -> (String, Option<Body>) {
        let folder = match self.random.random_range(0..40) {
            0 => String::new(),
            n => format!("p{}{}/", self.project, FOLDERS[n % 2]),
        };
        let body = policy(&folder, &self.team.unique("edit"), &mut self.random);
        (folder + "POLICY", Some(body))
    }

    fn vote(&self, index: usize, by: &str, vote: Option<&str>) -> Move {
        let (Saved { id, version, .. }, tag) =
            (self.stack[index].clone(), self.team.unique("review"));
        Move::Send(by.into(), Request::Review { id, tag, version, vote: vote.map(String::from) })
    }

    /// Reports a check under its full name in each of the project's [`FOLDERS`] that can have a policy.
    fn report_for_each_policy(&mut self, index: usize, check: &str, passed: bool) -> Vec<Move> {
        let names = [0, 1].map(|folder| format!("p{}{}:{check}", self.project, FOLDERS[folder]));
        names.iter().map(|name| self.report(index, name, passed)).collect()
    }

    fn report(&mut self, index: usize, name: &str, passed: bool) -> Move {
        let (Saved { id, version, .. }, tag) =
            (self.stack[index].clone(), format!("{}={name}", self.team.unique("check")));
        let rightful =
            CHECKS.into_iter().find(|check| name.ends_with(check.0)).map(|check| check.1);
        let by = rightful.filter(|_| self.random.random_ratio(11, 12)).unwrap_or(BOT);
        Move::Send(by.into(), Request::Check { id, tag, name: name.into(), version, passed })
    }

    fn rebase(&self) -> Request {
        let top = self.stack.last().expect("a stack has a draft");
        Request::Rebase { id: top.id.clone(), tag: self.team.unique("rebase") }
    }

    fn anyone(&mut self) -> &'static str {
        PEOPLE[self.random.random_range(0..PEOPLE.len())]
    }

    fn folder(&mut self) -> String {
        format!("p{}{}", self.project, FOLDERS[self.random.random_range(0..FOLDERS.len())])
    }

    fn shared_file(&mut self) -> String {
        format!("{}/f{}", self.folder(), self.random.random_range(0..FILES_PER_FOLDER))
    }
}

fn shared_file_of(files: &Files) -> Option<String> {
    files.keys().find(|path| path.contains("/f")).cloned()
}
