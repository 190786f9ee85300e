//! Checks the names in a new token against the other tokens and the policies.
//!
//! A review compares names as they are. So a token must name its person directly, and exactly.

use std::collections::BTreeSet;

use trunkline_policy::{Policies, simplified_name};
use trunkline_protocol::{Caller, Error, Grant, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{disk_error, is_name_of_person};

use super::Replica;
use super::token_list::{self, ListedActor};
use crate::state::LiveState;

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
