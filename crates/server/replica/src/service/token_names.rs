//! Checks the names in a new token against the other tokens and the policies.
//!
//! A review compares names as they are. So a token must name its person directly, and exactly.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_policy::{Policies, simplified_name};
use trunkline_protocol::{AuditEntry, AuditKind, Caller, Error, Grant, Identity, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{Tables, audit_events_after, disk_error, is_name_of_person, names_of_people};

use super::Replica;
use super::token_list::{self, ListedActor};
use crate::state::LiveState;

/// The names of the people who sign in, and of the trust rules. No list holds their tokens.
fn of_sign_ins(replica: &Replica, tables: &dyn Tables) -> Result<BTreeSet<String>> {
    let mut names = names_of_people(tables).map_err(disk_error)?;
    names.extend(replica.sign_in.workloads.grants().map(|grant| grant.name.clone()));
    Ok(names)
}

/// The name of the person whose sign-in has this serial. It is empty if the audit stream lacks that sign-in.
pub(super) async fn holder_of_sign_in(
    replica: &Replica,
    context: &RequestContext,
    wanted: u64,
) -> Result<String> {
    let find = move |_: &Replica, live: &LiveState| {
        for event in audit_events_after(live, 0) {
            let AuditEntry { by, kind, .. } = event.map_err(disk_error)?.entry;
            if matches!(kind, AuditKind::SignedIn { serial, .. } if serial == wanted) {
                return Ok(by);
            }
        }
        Ok(String::new())
    };
    replica.compute(&context.budget, find).await
}

/// Every name under which somebody has a valid token, or can get one by signing in.
pub(super) fn in_use(replica: &Replica, tables: &dyn Tables) -> Result<BTreeSet<String>> {
    let mut names = of_sign_ins(replica, tables)?;
    let tokens = token_list::actors(replica, tables)?.into_iter();
    names.extend(tokens.filter(|token| !token.is_revoked).map(|token| token.actor.name));
    Ok(names)
}

/// Fails if an administrator has revoked `Pat`, and must have meant the person or the trust rule `pat`.
/// The revocation stands, because a token that is not listed may have exactly that name.
pub(super) async fn report_missed_sign_in(
    replica: &Replica,
    context: &RequestContext,
    revoked: String,
) -> Result<()> {
    let check = move |replica: &Replica, live: &LiveState| {
        let (names, tokens) = (of_sign_ins(replica, live)?, token_list::actors(replica, live)?);
        if names.contains(&revoked) || tokens.iter().any(|token| token.actor.name == revoked) {
            return Ok(());
        }
        match names.iter().find(|name| simplified_name(name) == simplified_name(&revoked)) {
            Some(meant) => Err(Error::not_found(format!(
                "the name {revoked:?} is revoked, but the tokens of {meant:?} are still valid; \
                 revoke that name too"
            ))),
            None => Ok(()),
        }
    };
    replica.compute(&context.budget, check).await
}

/// The grant to sign. An agent of an agent belongs to that agent's person.
pub(super) async fn resolve(
    replica: &Replica,
    context: &RequestContext,
    mut grant: Grant,
) -> Result<Grant> {
    // The tokens of an administrator with paths always act for it, under a name that it cannot choose.
    if !context.caller().grant.is_full_admin() {
        return Ok(grant);
    }
    let own_context = context.clone();
    let resolve = move |replica: &Replica, live: &LiveState| {
        let (_, policies) = replica.state.policies();
        refuse_near_miss(replica, live, &policies, &grant.name)?;
        if let Some(named) = grant.acts_for.take() {
            let tokens = token_list::actors(replica, live)?;
            let person = match is_name_of_person(live, &named).map_err(disk_error)? {
                true => named,
                false => person_of(&named, &tokens, own_context.caller(), &policies)?,
            };
            let is_own_agent = |token: &&ListedActor| {
                !token.is_revoked && token.actor.acts_for.as_ref() == Some(&grant.name)
            };
            if let Some(agent) = tokens.iter().find(is_own_agent).filter(|_| person != grant.name) {
                return Err(Error::invalid(format!(
                    "{:?} is a person, for whom the token {:?} acts; give the agent of {person:?} \
                     another name",
                    grant.name, agent.actor.name
                )));
            }
            grant.acts_for = Some(person);
        }
        Ok(grant)
    };
    replica.compute(&context.budget, resolve).await
}

/// The person behind the name that follows `--for`.
fn person_of(
    named: &str,
    tokens: &[ListedActor],
    creator: &Caller,
    policies: &Policies,
) -> Result<String> {
    let people = |is_revoked: bool| {
        let own = tokens
            .iter()
            .filter(|token| token.is_revoked == is_revoked && token.actor.name == named);
        BTreeSet::from_iter(own.map(|token| token.actor.person()))
    };
    let in_use = people(false);
    let people = Vec::from_iter(if in_use.is_empty() { people(true) } else { in_use });
    match people[..] {
        [person] => Ok(person.to_owned()),
        // The first administrator's token is not listed.
        [] if creator.grant.name == named => Ok(creator.actor().person().to_owned()),
        [] if policies.token_names().any(|(_, name)| name == named) => Ok(named.to_owned()),
        [] => Err(Error::invalid(format!(
            "no token or policy has the name {named:?}; check its spelling with `trunkline token \
             list`, or create that person's token first"
        ))),
        _ => Err(Error::invalid(format!(
            "the tokens named {named:?} belong to several people, {people:?}; name one of them"
        ))),
    }
}

/// Refuses the name `pat` if a policy has been waiting for a token `Pat`.
fn refuse_near_miss(
    replica: &Replica,
    live: &LiveState,
    policies: &Policies,
    name: &str,
) -> Result<()> {
    let simplified = simplified_name(name);
    let mut listed = policies.token_names();
    let Some((folder, listed)) =
        listed.find(|(_, listed)| *listed != name && simplified_name(listed) == simplified)
    else {
        return Ok(());
    };
    let is_either = |token: &ListedActor| [listed, name].contains(&token.actor.name.as_str());
    if token_list::actors(replica, live)?.iter().any(|token| !token.is_revoked && is_either(token))
    {
        return Ok(());
    }
    let separator = if folder.is_root() { "" } else { "/" };
    Err(Error::invalid(format!(
        "the policy {folder}{separator}POLICY spells the name {name:?} as {listed:?}; use that \
         spelling, or correct the policy first"
    )))
}

/// The names that this binding has taken from somebody who had signed in under them, each with whether it
/// has been revoked since. They are read from the audit stream, so that a repeated request finds them too.
pub(super) async fn names_taken_by_binding(
    replica: &Replica,
    context: &RequestContext,
    name: String,
    holder: Identity,
) -> Result<BTreeMap<String, bool>> {
    let find = move |_: &Replica, live: &LiveState| {
        let (lower_case, mut taken) = (name.to_lowercase(), BTreeMap::new());
        for event in audit_events_after(live, 0) {
            let AuditEntry { by, kind, .. } = event.map_err(disk_error)?.entry;
            let is_taken = match kind {
                AuditKind::SignedIn { identity, .. } if identity == holder => by != name,
                AuditKind::SignedIn { .. } => by.to_lowercase() == lower_case,
                AuditKind::NameRevoked { name } => {
                    taken.entry(name).and_modify(|is_revoked| *is_revoked = true);
                    false
                }
                _ => false,
            };
            taken.extend(is_taken.then_some((by, false)));
        }
        Ok(taken)
    };
    replica.compute(&context.budget, find).await
}
