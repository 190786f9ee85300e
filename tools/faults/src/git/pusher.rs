//! A developer who uses only `git`, and asks a random gateway each time.
//!
//! The developer commits, pushes with or without pulling first, kills some pushes half way, and
//! answers an unknown outcome by pushing again, by committing more or by pulling.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::command::{Git, HANG_TIMEOUT, Output, on_trunk, url};
use super::record::{Event, Operation, Outcome};
use super::{Clients, VIEWS};

/// After this many commits without a pull, the developer pulls.
const CHAIN_COMMITS_MAX: usize = 6;
/// Each attempt to land a last commit may lose a race against another client.
const LAST_ATTEMPTS_MAX: usize = 100;

pub struct Pusher<'a> {
    clients: &'a Clients,
    git: Git,
    random: StdRng,
    number: usize,
    /// The folder in which this developer edits.
    view: &'static str,
    repository: &'static str,
    edit_count: usize,
    /// The local commits since the last pull, oldest first.
    chain: Vec<String>,
    /// How long the last push took, which tells when to kill the next.
    push_time: Duration,
}

impl<'a> Pusher<'a> {
    pub fn new(clients: &'a Clients, git: Git, number: usize, random: StdRng) -> Self {
        let view = VIEWS[number % VIEWS.len()];
        let repository = if number % 5 == 4 { "" } else { view };
        let (chain, push_time) = (Vec::new(), Duration::from_millis(100));
        Self { clients, git, random, number, view, repository, edit_count: 0, chain, push_time }
    }

    /// Works until the faults are over, and must then land one more commit.
    pub async fn run(mut self) -> Result<()> {
        while !self.try_clone().await? {
            self.pause().await?;
        }
        while !self.clients.stop.is_cancelled() {
            self.pause().await?;
            if self.chain.is_empty() || self.random.random_ratio(3, 4) {
                for _ in 0..self.random.random_range(1..=2) {
                    self.commit().await?;
                }
            }
            let is_impatient = self.random.random_ratio(1, 8);
            let must_pull = matches!(self.push(is_impatient).await?, Outcome::Conflict(_));
            if must_pull || self.chain.len() >= CHAIN_COMMITS_MAX || self.random.random_ratio(1, 3)
            {
                self.pull().await?;
            }
        }
        self.commit().await?;
        for _ in 0..LAST_ATTEMPTS_MAX {
            self.pull().await?;
            if self.chain.is_empty() || matches!(self.push(false).await?, Outcome::Landed(_)) {
                return Ok(());
            }
        }
        anyhow::bail!("pusher {} could not land after the last fault", self.number)
    }

    async fn pause(&mut self) -> Result<()> {
        sleep(Duration::from_millis(self.random.random_range(0..1000))).await;
        self.clients.expect_recovery()
    }

    fn gateway(&mut self) -> &'a str {
        self.clients.gateways.choose(&mut self.random).expect("the rig has gateways")
    }

    /// A third of the clones are shallow. Those of the whole trunk are then sparse and partial too.
    async fn try_clone(&mut self) -> Result<bool> {
        let _ = fs::remove_dir_all(&self.git.folder);
        fs::create_dir_all(&self.git.folder)?;
        let (gateway, url, sent_us) = (self.gateway(), url(self.repository), self.clients.now_us());
        let flags: &[&str] = match (self.number % 3, self.repository) {
            (0, "") => &["--depth=1", "--filter=blob:none", "--sparse"],
            (0, _) => &["--depth=1"],
            _ => &[],
        };
        let clone = [&["clone", "-q", "--template=", &url, "."], flags].concat();
        let output = self.git.run(gateway, &clone).await?;
        if !output.is_ok {
            return Ok(false);
        }
        self.record_head(sent_us, &output).await?;
        // A rebase then puts the local lines after the lines that others have appended.
        fs::create_dir_all(self.git.folder.join(".git/info"))?;
        fs::write(self.git.folder.join(".git/info/attributes"), "* merge=union\n")?;
        let widen = ["sparse-checkout", "add", self.view];
        Ok(!flags.contains(&"--sparse") || self.git.run(gateway, &widen).await?.is_ok)
    }

    async fn record_head(&mut self, sent_us: u64, output: &Output) -> Result<()> {
        let (span, gateway) = (self.clients.since(sent_us), self.gateway());
        let id = self.git.expect(gateway, &["rev-parse", "origin/main"]).await?.trim().to_owned();
        let notices = self.git.folder.join(".git/refs/remotes/origin/gateway-is-behind");
        let is_late = fs::remove_dir_all(notices).is_ok() || output.stderr.contains("is behind");
        let repository = self.repository.into();
        self.clients.add(match is_late {
            true => Event::LateHead { span, repository, id },
            false => Event::Head { span, repository, id },
        });
        Ok(())
    }

    async fn commit(&mut self) -> Result<()> {
        self.edit_count += 1;
        let (name, mut files) =
            (format!("git-{}-{}", self.number, self.edit_count), BTreeMap::new());
        for _ in 0..self.random.random_range(1..=2) {
            files.insert(self.clients.shared_path(self.view, &mut self.random), Operation::Append);
        }
        for path in files.keys() {
            let inside = path[self.repository.len()..].trim_start_matches('/');
            let file = self.git.folder.join(inside);
            fs::create_dir_all(file.parent().context("a file has a folder")?)?;
            writeln!(fs::File::options().create(true).append(true).open(file)?, "{name}")?;
        }
        let gateway = self.gateway();
        self.git.expect(gateway, &["add", "-A"]).await?;
        self.git.expect(gateway, &["commit", "-qm", &name]).await?;
        self.chain.push(name.clone());
        self.clients.add(Event::Edit { name, files });
        Ok(())
    }

    async fn push(&mut self, is_impatient: bool) -> Result<Outcome> {
        let early = self.push_time.mul_f64(self.random.random_range(0.5..1.1));
        let timeout = if is_impatient { early } else { HANG_TIMEOUT };
        let (gateway, sent_us) = (self.gateway(), self.clients.now_us());
        let output = self.git.try_run(gateway, &["push"], &[], timeout).await?;
        let span = self.clients.since(sent_us);
        let outcome = match output {
            Some(output) => {
                self.push_time = Duration::from_micros(span.done_us - span.sent_us);
                self.read_outcome(&output)
            }
            None => {
                ensure!(is_impatient, "git push hung");
                let _ = fs::remove_file(self.git.folder.join(".git/refs/remotes/origin/main.lock"));
                Outcome::Unknown("killed".into())
            }
        };
        if let Outcome::Landed(seq) = outcome {
            self.clients.add(Event::Pushed { span, repository: self.repository.into(), seq });
        }
        let edits = self.chain.clone();
        self.clients.add(Event::Sent { span, by_git: true, edits, outcome: outcome.clone() });
        Ok(outcome)
    }

    fn read_outcome(&self, Output { is_ok, stderr, .. }: &Output) -> Outcome {
        let lines = || stderr.lines().filter_map(|it| Some(it.strip_prefix("remote:")?.trim()));
        let number = |line: &str| line.strip_prefix("Landed as ")?.strip_suffix('.')?.parse().ok();
        let conflict = |line: &str| {
            let (path, seq) = line.strip_suffix(')')?.split_once(" (land ")?;
            Some((on_trunk(self.repository, path), seq.parse().ok()?))
        };
        let is_rejected = stderr.contains("rejected]") && !stderr.contains("may or may not");
        match lines().find_map(number) {
            Some(seq) if *is_ok => Outcome::Landed(seq),
            _ if stderr.contains("(conflict in ") => {
                Outcome::Conflict(lines().filter_map(conflict).collect())
            }
            _ if *is_ok || is_rejected => Outcome::Unexpected(stderr.clone()),
            _ => Outcome::Unknown(stderr.clone()),
        }
    }

    async fn pull(&mut self) -> Result<()> {
        let (gateway, sent_us) = (self.gateway(), self.clients.now_us());
        let output = self.git.run(gateway, &["pull", "-q", "--rebase"]).await?;
        if output.is_ok {
            self.record_head(sent_us, &output).await?;
            let local = ["log", "--reverse", "--format=%s", "origin/main..HEAD"];
            self.chain = self.git.expect(gateway, &local).await?.lines().map(Into::into).collect();
        } else if output.stderr.contains("promisor") {
            // A partial clone fetches contents in the middle of a rebase, and may be left half updated.
            self.chain.clear();
            while !self.try_clone().await? {
                self.pause().await?;
            }
        } else {
            let is_rebasing = self.git.folder.join(".git/rebase-merge").exists();
            ensure!(!is_rebasing, "git pull --rebase stopped: {}", output.stderr);
        }
        Ok(())
    }
}
