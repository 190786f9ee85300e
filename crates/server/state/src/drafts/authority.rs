//! Ties a save for a branch to its token, and voids by name what was stored without a token.

use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{Actor, DraftEvent, Vote};
use trunkline_protocol::{Caller, Revocations};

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
    /// Stands for a token that is not known, as in a backup. It is revoked with every name that the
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

    /// Stands for the token behind an event in a backup. Its random serial is `None` if the event does not tell.
    pub(super) fn behind(event: &DraftEvent) -> TokenId {
        // A restored cluster gives out the other serials anew, so they are replaced by one that no token has.
        let lasting = |serial| if Caller::RANDOM_SERIALS.contains(&serial) { serial } else { 0 };
        let random_serial = event.credential.as_ref().map(|it| lasting(it.serial));
        TokenId { random_serial, ..TokenId::standing_for(&event.actor) }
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

/// Whether `token` stands for one that a restore has forgotten, and a sign-in has been revoked that has its
/// name, or whose name is not known.
fn may_be_revoked_sign_in(tables: &dyn Tables, token: &TokenId) -> io::Result<bool> {
    let is_own_sign_in = |revoked: &String| {
        Revocations::serial_in(revoked).is_some_and(|(serial, holder)| {
            Caller::RANDOM_SERIALS.contains(&serial) && (holder == token.name || holder.is_empty())
        })
    };
    Ok((token.serial, token.random_serial) == (0, None)
        && tokens::revocations(tables)?.keys().any(is_own_sign_in))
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

    pub(super) fn void_save(&mut self) {
        let Some(save) = &mut self.last_save else { return };
        save.is_void = true;
        if let Some(names) = self.administrators.as_mut().filter(|_| save.is_by_administrator) {
            names.remove(&save.token.name);
        }
        self.revision += 1;
    }

    /// Voids the approvals, passed checks and saves that an earlier feature level stored without their
    /// tokens, if any token of their name has been revoked. Restored ones end with any sign-in that may be theirs.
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
        let is_save_void = match (unknown_saver, &self.last_save) {
            (Some(actor), _) => may_be_revoked(tables, &actor)?,
            (None, Some(save)) => may_be_revoked_sign_in(tables, &save.token)?,
            (None, None) => false,
        };
        if is_save_void {
            self.last_save.iter_mut().for_each(|save| save.is_void = true);
        }
        let approvals = self.reviews.iter().filter(|review| review.vote == Vote::Approve);
        let passes = self.checks.iter().filter(|report| report.result.passed);
        let in_favour = (approvals.map(|review| (review.actor.clone(), None)))
            .chain(passes.map(|report| (report.actor.clone(), Some(report.result.name.clone()))));
        for (actor, check) in Vec::from_iter(in_favour) {
            let key = (actor.name.clone(), check);
            let is_void = match self.endorsements.as_ref().and_then(|tokens| tokens.get(&key)) {
                Some(token) => may_be_revoked_sign_in(tables, token)?,
                None => may_be_revoked(tables, &actor)?,
            };
            if is_void {
                self.void(&key.0, key.1.as_deref());
            }
        }
        self.revision = revision;
        Ok(())
    }
}
