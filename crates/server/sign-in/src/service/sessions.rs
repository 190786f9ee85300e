//! Gives tokens to people who sign in, and to workloads that show an identity token.

use std::time::Duration;

use trunkline_auth::{TokenTerms, claimed_caller};
use trunkline_policy::simplified_name;
use trunkline_protocol::{
    AuditEntry, AuditKind, Caller, Error, Grant, Identity, Result, Session, SignInReply,
    SignInRequest, new_retry_id,
};
use trunkline_state::{
    Command, NameHistory, SignInRecord, Tables, account_id, is_name_free, name_last_given,
    name_of_person, needs_binding,
};

use super::host::Replica;
use super::{renewal_turns, renewals};
use crate::{ClaimedName, People, Person, Renewal, check_name, is_look_alike};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

const IS_HELD: &str = "belongs to another person or to a token";

/// Answers one step of a sign-in.
pub async fn step(replica: &Replica, request: SignInRequest) -> Result<SignInReply> {
    let session = match (request, &replica.sign_in().people) {
        (SignInRequest::Exchange(token), _) => exchange(replica, &token).await?,
        (_, None) => return Ok(SignInReply::NotOffered),
        (SignInRequest::Begin { redirect_uri, wants_renewal }, Some(people)) => {
            return people.begin(redirect_uri, wants_renewal).await;
        }
        (SignInRequest::Finish { pending, query }, Some(people)) => {
            // A code works only once, so a replica without a majority must leave it to another.
            replica.confirm().await?;
            Box::pin(finish(replica, people, &pending, &query)).await?
        }
        (SignInRequest::Renew(renewal), Some(people)) => {
            Box::pin(renew(replica, people, people.unseal(&renewal)?)).await?
        }
        (SignInRequest::End(renewal), Some(people)) => {
            let renewal = renewals::updated(replica, people, people.unseal(&renewal)?).await?;
            return people.end(renewal).await.map(|()| SignInReply::Ended);
        }
    };
    Ok(SignInReply::Session(session))
}

/// Records in the log the names of this replica's trust rules, which outlast the settings.
pub async fn record_settings(replica: &Replica) {
    if let Some(people) = &replica.sign_in().people {
        while renewals::record_earlier_sign_ins(replica, people).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
    let grants = replica.sign_in().workloads.grants();
    for name in Vec::from_iter(grants.map(|grant| grant.name.clone())) {
        while record_workload_name(replica, name.clone()).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

async fn record_workload_name(replica: &Replica, name: String) -> Result<()> {
    let command = Command::RecordWorkloadName(name.clone()).encode();
    let history = replica.read(move |live| NameHistory::read(live, &name)).await;
    if history?.is_none() {
        replica.propose(command).await?;
    }
    Ok(())
}

/// Needs neither the log nor a majority, so a burst of jobs cannot delay lands.
async fn exchange(replica: &Replica, token: &str) -> Result<Session> {
    let (rule, subject) = replica.sign_in().workloads.rule_for(token).await?;
    let terms = new_terms(replica, rule.grant.clone(), rule.lifetime_s).await?;
    Ok(sign(replica, TokenTerms { is_offline: rule.is_offline, ..terms }, subject))
}

async fn finish(replica: &Replica, people: &People, pending: &str, query: &str) -> Result<Session> {
    let Person { subject, name, refresh_token } = people.finish(pending, query).await?;
    let identity = Identity { issuer: people.issuer_url().to_owned(), subject: subject.clone() };
    let (person, account) = (identity.clone(), account_id(&identity));
    if replica.read(move |live| needs_binding(live, account)).await? {
        return Err(Error::forbidden(format!(
            "this cluster was restored without all its names; an administrator must give you a name \
             with `trunkline token bind`, and needs your subject, which is {subject:?}"
        )));
    }
    let given = replica.read(move |live| name_last_given(live, &person)).await;
    let name = match given? {
        // The log refuses a name that has gone to somebody else.
        Some(given) => given,
        None => first_name(replica, name?, &subject).await?,
    };
    let mut session =
        sign(replica, terms_of_person(replica, people, &name).await?, subject.clone());
    let kind = AuditKind::SignedIn { identity, serial: session.serial };
    let entry = AuditEntry { time: trunkline_auth::now(), by: name.clone(), kind }.into();
    let first_token = session.token.clone();
    session.renewal = refresh_token.map(|refresh_token| {
        people.seal(&Renewal { first_token, subject: subject.clone(), refresh_token, count: 0 })
    });
    let record = SignInRecord {
        name: name.clone(),
        serial: session.serial,
        time: trunkline_auth::now(),
        expires: session.expires,
        renewal: session.renewal.clone(),
    };
    let command = Command::RecordSignIn(Box::new(record)).encode();
    let command = Command::Audited { entry, command, retry_id: None }.encode();
    if !replica.propose_name(command).await? {
        return Err(refused_name(&name, IS_HELD, &subject));
    }
    Ok(session)
}

async fn renew(replica: &Replica, people: &People, renewal: Renewal) -> Result<Session> {
    let (first, subject) = (claimed_caller(&renewal.first_token)?, renewal.subject.clone());
    let identity = Identity { issuer: people.issuer_url().to_owned(), subject: subject.clone() };
    replica.confirm().await?;
    if replica.known_revocations()?.voids_caller(&first)
        || bound_name(replica, identity).await?.as_ref() != Some(&first.grant.name)
    {
        return Err(Error::unauthenticated("this sign-in has been revoked; sign in again"));
    }
    let terms = terms_of_person(replica, people, &first.grant.name).await?;
    let terms = TokenTerms { serial: first.serial, random_serial: first.random_serial, ..terms };
    // The provider may use up the refresh token, so nothing that can fail comes after this.
    let (renewal, expires) = renewal_turns::renew(replica, people, renewal).await?;
    // The token counts from the provider's answer, however long that took.
    Ok(Session {
        renewal: Some(renewal),
        ..sign(replica, TokenTerms { expires, ..terms }, subject)
    })
}

async fn terms_of_person(replica: &Replica, people: &People, name: &str) -> Result<TokenTerms> {
    let (role, lifetime_s) = people.role_and_lifetime_s();
    let grant = Grant { name: name.to_owned(), role, paths: Vec::new(), acts_for: None };
    new_terms(replica, grant, lifetime_s).await
}

async fn new_terms(replica: &Replica, grant: Grant, lifetime_s: u64) -> Result<TokenTerms> {
    // A replica that has no news of revocations signs nobody in.
    replica.known_revocations()?;
    let (serials, random) = (Caller::RANDOM_SERIALS, u128::from_le_bytes(new_retry_id().0) as u64);
    Ok(TokenTerms {
        random_serial: Some(serials.start + random % (serials.end - serials.start)),
        ..TokenTerms::new(grant, replica.next_serial(), lifetime_s)
    })
}

fn sign(replica: &Replica, terms: TokenTerms, subject: String) -> Session {
    let (name, expires) = (terms.grant.name.clone(), terms.expires);
    let serial = terms.random_serial.unwrap_or(terms.serial);
    Session {
        token: replica.key().sign_terms(terms),
        name,
        serial,
        expires,
        subject,
        renewal: None,
    }
}

async fn bound_name(replica: &Replica, identity: Identity) -> Result<Option<String>> {
    replica.read(move |live| name_of_person(live, &identity)).await
}

/// The name for a first sign-in, unless only an administrator may give it out.
async fn first_name(replica: &Replica, claimed: ClaimedName, subject: &str) -> Result<String> {
    let ClaimedName { text: name, is_verified } = claimed;
    let refused = |problem| refused_name(&name, problem, subject);
    replica.check_subject(subject)?;
    check_name(&name).map_err(refused)?;
    if is_look_alike(&name) {
        return Err(refused("has letters that readers could take for others"));
    }
    let (wanted, spelling) = (simplified_name(&name), name.clone());
    let mut actors = replica.token_actors().await?;
    actors.extend(replica.sign_in().workloads.grants().map(|grant| grant.actor(None)));
    let (revocations, policies) = (replica.known_revocations()?, replica.policies());
    let find_problem = move |live: &dyn Tables| {
        let is_wanted = |name: &str| simplified_name(name) == wanted;
        // The log may have no row for a new trust rule, and has none for a token from `init`, `up` or release 0.1.0.
        let mut held = (actors.iter().map(|actor| actor.name.as_str()))
            .chain(revocations.0.keys().map(String::as_str))
            .chain(["admin", "web"]);
        if !is_name_free(live, &wanted)? || wanted.starts_with("admin-") || held.any(is_wanted) {
            return Ok(Some(IS_HELD));
        }
        // These names have rights before anybody holds them.
        let reserved = (policies.token_names().map(|(_, name)| name))
            .chain(actors.iter().filter_map(|actor| actor.acts_for.as_deref()));
        let spellings = Vec::from_iter(reserved.filter(|name| is_wanted(name)));
        Ok(if !is_verified && !spellings.is_empty() {
            Some("is reserved, because a policy lists it or an agent acts for it")
        } else {
            // Reviews compare names exactly, so this person would not be the one who is meant.
            let differs = spellings.iter().any(|listed| *listed != spelling);
            differs.then_some("is spelt in another letter case by a policy or an agent's token")
        })
    };
    match replica.read(find_problem).await? {
        Some(problem) => Err(refused(problem)),
        None => Ok(name),
    }
}

fn refused_name(name: &str, problem: &str, subject: &str) -> Error {
    Error::forbidden(format!(
        "the name {name:?} {problem}; an administrator can give you a name with \
         `trunkline token bind`, and needs your subject, which is {subject:?}"
    ))
}
