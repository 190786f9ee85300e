//! Chooses the commit that a fetch gets as `main`, also while the gateway is behind the trunk.
//!
//! Git cannot say which head it has seen. If `origin/main` moved back, `git pull --rebase` would take
//! the commits in between for withdrawn ones, and drop them. So this file keeps one invariant:
//!
//! **Before a client can move `origin/main` to a land, the replicas have recorded that land or a
//! later one. No gateway offers less than that record.**
//!
//! A fetch moves `origin/main`, and so does a push that Git is told has succeeded. A gateway that has
//! reached the trunk's confirmed head is past the record, and need not read it.

use std::sync::Arc;

use axum::http::HeaderMap;
use axum::http::header::USER_AGENT;
use metrics::counter;
use tokio::time::{sleep, timeout};
use trunkline_model::Seq;
use trunkline_protocol::{
    Caller, Error, ErrorCode, GitHeadOffer, LogRequest, Result, new_retry_id,
};

use crate::limits::{BEHIND_WAIT, LOG_PAGE_LANDS, UPSTREAM_RETRY_FOR};
use crate::repository::{MAIN_BRANCH, Repository, RepositoryName};
use crate::store::CommitRecord;
use crate::{GitGateway, Payer};

/// A repository's head, which may be offered to a client.
pub(crate) struct OfferedHead {
    pub(crate) repository: Arc<Repository>,
    /// `None` if the repository is empty.
    pub(crate) tip: Option<CommitRecord>,
    pub(crate) lag: Option<Lag>,
}

/// How far a repository is behind the trunk.
#[derive(Clone, Copy)]
pub(crate) struct Lag {
    pub(crate) through: Seq,
    pub(crate) head: Seq,
}

/// How a client can learn that its head is late. Git shows no message with a list of refs, and asks for
/// nothing more if it has the offered commit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LagNotice {
    /// The client lists all branches, and so names a new one. Or it takes no head from this request.
    InBranch,
    /// Only a message with a pack reaches the client. So a late head must be a commit that no client
    /// has yet.
    InPack,
}

/// Which kind of program sent a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GitClient {
    Git,
    Library,
}

impl GitClient {
    /// Git can be set to send any name, so the libraries are recognized instead. Most of them start
    /// their names with `git/` as Git does, but no version number follows.
    pub(crate) fn of(headers: &HeaderMap) -> GitClient {
        let user_agent = headers.get(USER_AGENT).map_or(&[][..], |value| value.as_bytes());
        let lacks_version = |rest: &[u8]| !rest.first().is_some_and(u8::is_ascii_digit);
        if user_agent.starts_with(b"JGit/")
            || user_agent.strip_prefix(b"git/").is_some_and(lacks_version)
        {
            GitClient::Library
        } else {
            GitClient::Git
        }
    }
}

impl Lag {
    pub(crate) const BRANCH_PREFIX: &str = "refs/heads/gateway-is-behind/";

    /// The refs that tell of the lag. Each ends with the name of a late ref, so every pattern of
    /// `git ls-remote` that matches the late ref matches a notice too.
    pub(crate) fn notices(self, client: GitClient) -> Vec<String> {
        let start = format!("{}at-land-{}-of-{}", Self::BRANCH_PREFIX, self.through, self.head);
        // A client says nothing of a branch that it has fetched before.
        let unique = u128::from_le_bytes(new_retry_id().0) as u32;
        let mut notices = vec![format!("{start}-{unique:08x}/{MAIN_BRANCH}")];
        if client == GitClient::Git {
            // Git skips a name with two dots, and says so even with `--quiet`. A library may fail on it.
            notices.push(format!("{start}..fetch-again-later/HEAD"));
        }
        notices
    }

    fn warning(self) -> String {
        let Lag { through, head } = self;
        format!(
            "Warning: this gateway is behind, at land {through} of {head}. Fetch again later for \
             the newer lands.\n"
        )
    }
}

impl GitGateway {
    /// The head for a fetch.
    pub(crate) async fn offer_head(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
        notice: LagNotice,
    ) -> Result<OfferedHead> {
        let (repository, head) = self.wait_for_head(payer, name, caller, notice).await?;
        let (through, tip) = repository.through_and_tip();
        self.record_offer(&repository, tip.as_ref().map_or(Seq::ZERO, |tip| tip.seq)).await?;
        let lag = (through < head).then_some(Lag { through, head });
        counter!("trunkline_git_late_heads_total").increment(lag.is_some().into());
        if let Some(tip) = &tip {
            self.listed_heads.insert(tip.id, lag);
        }
        Ok(OfferedHead { repository, tip, lag })
    }

    /// The message for a pack whose newest commit is `commit`, unless that commit is the head.
    ///
    /// A load balancer may have sent the listing to another gateway, which was behind. So only a
    /// commit that this gateway has listed as the head goes unchecked.
    pub(crate) async fn pack_warning(
        &self,
        payer: &Payer,
        repository: &Repository,
        commit: &CommitRecord,
    ) -> Result<Option<String>> {
        if let Some(lag) = self.listed_heads.get(&commit.id) {
            return Ok(lag.map(Lag::warning));
        }
        let head = self.trunk.confirmed_head(&payer.client).await?;
        let through = match repository.through_and_tip() {
            (through, Some(tip)) if tip.id == commit.id => through,
            _ => commit.seq,
        };
        Ok((through < head).then(|| {
            format!("Note: this fetch is behind the trunk, at land {through} of {head}.\n")
        }))
    }

    /// Must succeed before Git is told that its push has landed as `seq`.
    ///
    /// The land is derived first. Otherwise any writer could make every reader wait for a backlog, by
    /// pushing one commit behind it.
    pub(crate) async fn offer_pushed_land(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        seq: Seq,
    ) -> Result<()> {
        self.within_derive_wait(repository, seq, self.advance(payer, repository, seq)).await?;
        self.record_offer(repository, seq).await
    }

    /// A repository that has every commit which the caller can know of.
    pub(crate) async fn open_recent(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
    ) -> Result<Arc<Repository>> {
        Ok(self.wait_for_head(payer, name, caller, LagNotice::InBranch).await?.0)
    }

    /// Gives a repository and the trunk's confirmed head. If the repository does not reach that head
    /// soon, it has only every land that was offered before this call, and the caller's own lands.
    async fn wait_for_head(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
        notice: LagNotice,
    ) -> Result<(Arc<Repository>, Seq)> {
        let head = self.trunk.confirmed_head(&payer.client).await?;
        let repository = self.open(payer, name).await?;
        let settle_for_less = async {
            if !repository.is_overdue() {
                sleep(BEHIND_WAIT).await;
            }
            // A repository's first fetch waits for the head, however long its history is.
            let offered = self.send_offer(&repository, Seq::ZERO).await?.unwrap_or(head);
            let known = offered.max(repository.through());
            let own = newest_own_land(payer, name, caller, known, head).await?;
            repository.reach(own.unwrap_or(offered).min(head)).await;
            if notice == LagNotice::InPack {
                repository.pass(offered).await;
            }
            Ok(())
        };
        let either = async {
            tokio::select! {
                biased;
                current = self.advance(payer, &repository, head) => current,
                recent = settle_for_less => recent,
            }
        };
        self.within_derive_wait(&repository, head, either).await?;
        if repository.through() < head {
            self.continue_in_background(&repository, head);
        }
        Ok((repository, head))
    }

    /// Returns once the replicas have recorded `seq`, which the repository has reached.
    async fn record_offer(&self, repository: &Repository, seq: Seq) -> Result<()> {
        let record = async {
            let mut recorded = repository.recorded_offer.lock().await;
            if *recorded < seq {
                // Recording the newest commit also serves the requests that wait for the lock.
                let newest = repository.tip().map_or(seq, |tip| tip.seq.max(seq));
                *recorded = self.send_offer(repository, newest).await?.unwrap_or(Seq::ZERO);
            }
            Ok(())
        };
        let silent = |_| Error::unavailable("the replicas do not answer; try again");
        timeout(UPSTREAM_RETRY_FOR, record).await.map_err(silent)?
    }

    async fn send_offer(&self, repository: &Repository, seq: Seq) -> Result<Option<Seq>> {
        let offer = GitHeadOffer { repository: repository.key, seq };
        answer_about_record(self.client.offer_git_head(offer).await)
    }
}

/// Takes the answer to a call with the gateway's own token.
pub(crate) fn answer_about_record<T>(answer: Result<T>) -> Result<T> {
    match answer {
        // Git would take this for a refusal of the user's token, and forget that token.
        Err(error) if error.code == ErrorCode::Unauthenticated => {
            Err(Error::unavailable(format!("the gateway's own token is refused: {error}")))
        }
        answer => answer,
    }
}

/// The caller's newest land in this repository after `after` and up to `from`.
async fn newest_own_land(
    payer: &Payer,
    name: &RepositoryName,
    caller: &Caller,
    after: Seq,
    mut from: Seq,
) -> Result<Option<Seq>> {
    let ([_, page_lands], author) = (LOG_PAGE_LANDS, caller.actor().name);
    while from > after {
        let limit = (from.0 - after.0).min(page_lands.into()) as u32;
        let page = payer.client.log(LogRequest { from, path: name.folder(), limit }).await?;
        let Some(oldest) = page.last() else { break };
        from = Seq(oldest.seq.0 - 1);
        let own = page
            .iter()
            .find(|land| land.header.landed_by == caller.account() || land.header.author == author);
        if let Some(land) = own {
            return Ok(Some(land.seq).filter(|seq| *seq > after));
        }
    }
    Ok(None)
}
