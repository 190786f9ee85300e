//! Ties a save for a branch to its token, and voids what has lost its token or was stored without one.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{Actor, Vote};
use trunkline_protocol::Revocations;

use super::rows::{DraftRecord, read_version};
use crate::{Tables, TokenId, tokens};

/// The newest save of a draft for a branch. That of a release owner or an administrator stands in for
/// their approval.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct LastSave {
    #[n(0)]
    token: TokenId,
    /// Whether the token was an administrator's with no path limit.
    #[n(1)]
    pub is_by_administrator: bool,
    /// Whether the token has been revoked.
    #[n(2)]
    pub is_void: bool,
}

impl TokenId {
    /// Stands for a token that is not known. It is revoked with every name that the
    /// actor's token may have had.
    pub(super) fn standing_for(actor: &Actor) -> TokenId {
        // Every revocation of a name covers that name's serial 0.
        let named = |name: &str, issuer: Option<TokenId>| TokenId {
            issuer: issuer.map(Box::new),
            ..TokenId::new(name.to_owned(), 0)
        };
        // A token that an admin token with paths has created acts as `ISSUER/NAME`.
        let issued = actor.acts_for.as_deref().and_then(|issuer| {
            let name = actor.name.strip_prefix(issuer)?.strip_prefix('/')?;
            Some(named(name, Some(named(issuer, None))))
        });
        named(&actor.name, issued)
    }
}

/// Whether any token that the actor may have used has been revoked.
fn may_be_revoked(tables: &dyn Tables, actor: &Actor) -> io::Result<bool> {
    let is_own_serial = |revoked: &String| {
        Revocations::serial_in(revoked).is_some_and(|(_, holder)| holder == actor.name)
    };
    Ok(tokens::is_revoked(tables, &TokenId::standing_for(actor))?
        || tokens::revocations(tables)?.keys().any(is_own_serial))
}

impl DraftRecord {
    pub(super) fn note_administrator(&mut self, actor: &Actor, is_administrator: bool) {
        if is_administrator {
            self.administrators.get_or_insert_default().insert(actor.name.clone());
        } else if let Some(names) = &mut self.administrators {
            names.remove(&actor.name);
        }
    }

    pub(super) fn note_save(&mut self, actor: &Actor, token: TokenId) {
        let is_by_administrator = self.administrators.iter().any(|it| it.contains(&actor.name));
        self.last_save = Some(LastSave { token, is_by_administrator, is_void: false });
    }

    pub(super) fn void_revoked_save(&mut self, tables: &dyn Tables) -> io::Result<()> {
        if let Some(LastSave { token, is_void: false, .. }) = &self.last_save
            && tokens::is_revoked(tables, token)?
        {
            self.void_save();
        }
        Ok(())
    }

    fn void_save(&mut self) {
        let Some(save) = &mut self.last_save else { return };
        save.is_void = true;
        if let Some(names) = self.administrators.as_mut().filter(|_| save.is_by_administrator) {
            names.remove(&save.token.name);
        }
        self.revision += 1;
    }

    /// Voids all that speaks for the draft. Blocks and failed checks stay.
    pub(super) fn void_all(&mut self) {
        self.in_favour().iter().for_each(|(actor, check)| self.void(&actor.name, check.as_deref()));
        self.endorsements = None;
        for result in self.candidate_reports.take().into_iter().flatten() {
            match result.report.result.passed {
                true => self.void_on_candidate(&result.report.result.name),
                false => self.candidate_reports.get_or_insert_default().push(result),
            }
        }
        if self.branch.is_some() {
            // Without a recorded save, `void_by_name` would trust the saver's name.
            let token = TokenId::new(String::new(), 0);
            self.last_save.get_or_insert(LastSave {
                token,
                is_by_administrator: false,
                is_void: true,
            });
            self.void_save();
        }
    }

    /// Who has approved, and who has reported which check as passed.
    fn in_favour(&self) -> Vec<(Actor, Option<String>)> {
        let approvals = self.reviews.iter().filter(|review| review.vote == Vote::Approve);
        let passes = self.checks.iter().filter(|report| report.result.passed);
        (approvals.map(|review| (review.actor.clone(), None)))
            .chain(passes.map(|report| (report.actor.clone(), Some(report.result.name.clone()))))
            .collect()
    }

    /// Voids the approvals, passed checks and saves that an earlier feature level stored without their
    /// tokens, if any token of their name has been revoked.
    ///
    /// Older replicas do not do this, so it must never run while the log is applied. It leaves the
    /// revision as the log knows it.
    pub fn void_by_name(&mut self, tables: &dyn Tables) -> io::Result<()> {
        let revision = self.revision;
        let mut unknown_saver = None;
        if self.branch.is_some() && self.last_save.is_none() {
            let newest = read_version(tables, self.newest())?;
            let saved = newest.map(|newest| read_version(tables, newest.saved_as())).transpose()?;
            unknown_saver = saved.flatten().map(|saved| saved.actor);
            unknown_saver.iter().for_each(|it| self.note_save(it, TokenId::standing_for(it)));
        }
        if self.landed_as.is_some() {
            return Ok(());
        }
        if let Some(actor) = unknown_saver
            && may_be_revoked(tables, &actor)?
        {
            self.last_save.iter_mut().for_each(|save| save.is_void = true);
        }
        for (actor, check) in self.in_favour() {
            let key = (actor.name.clone(), check);
            let has_token = self.endorsements.iter().any(|tokens| tokens.contains_key(&key));
            if !has_token && may_be_revoked(tables, &actor)? {
                self.void(&key.0, key.1.as_deref());
            }
        }
        self.revision = revision;
        Ok(())
    }
}
