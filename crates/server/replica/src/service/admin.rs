//! Administrators' requests.

use trunkline_auth::TokenTerms;
use trunkline_consensus::{DiskAge, Member, MemberStatus};
use trunkline_drafts::{is_one_line, refuse_patterns};
use trunkline_model::RetryId;
use trunkline_protocol::{
    AdminReply, AdminRequest, AuditEntry, AuditKind, Caller, Error, Grant, Identity, MemberInfo,
    Result, Revocations, Role, SignInReply, new_retry_id,
};
use trunkline_repo::{ReadService, RequestContext};
use trunkline_sign_in::check_name;
use trunkline_state::{Command, Outcome, TokenId};

use super::informed_nodes::list_uninformed;
use super::token_names::names_taken_by_binding;
use super::{Replica, audit, log_error, stored_revocations, token_list, unexpected};
use crate::state::token_id;

/// OpenID Connect's own limit.
const SUBJECT_BYTES_MAX: usize = 255;

const HOST_BYTES_MAX: usize = 256;

pub(super) async fn admin(
    replica: &Replica,
    context: &RequestContext,
    request: AdminRequest,
) -> Result<AdminReply> {
    let caller = context.caller();
    check_access(&caller.grant, &request)?;
    check_form(&request)?;
    // These run without a quorum. They only read, or can lose nothing.
    if !matches!(
        request,
        AdminRequest::CheckStores
            | AdminRequest::DescribeDisk
            | AdminRequest::GetStoreSeal
            | AdminRequest::RewriteRecord
            | AdminRequest::RewriteRecordOfCurrentDisk
    ) {
        replica.confirm().await?;
        context.token.check_revocation(&*replica.known_revocations()?)?;
    }
    context.token.check_revocation(&replica.state.progress().revocations)?;
    let done = |outcome: Result<(), _>| outcome.map(|()| AdminReply::Done).map_err(log_error);
    let retry_id = audit::id_of(caller, &request);
    match request {
        AdminRequest::CreateToken { grant, lifetime_s, .. } => {
            create_token(replica, context, grant, lifetime_s, false, retry_id).await
        }
        AdminRequest::CreateOfflineToken { grant, lifetime_s, .. } => {
            create_token(replica, context, grant, lifetime_s, true, retry_id).await
        }
        AdminRequest::AuditFoundingToken { grant, expires } => {
            token_list::audit_founding(replica, caller, grant, expires)
                .await
                .map(|()| AdminReply::Done)
        }
        AdminRequest::RevokeSerial(serial, _) => {
            let holder = match Caller::RANDOM_SERIALS.contains(&serial) {
                true => super::token_names::holder_of_sign_in(replica, context, serial).await?,
                false => token_list::name_with_serial(replica, context, serial).await?,
            };
            revoke(replica, caller, Revocations::name_of_serial(serial, &holder), retry_id).await?;
            list_uninformed(replica, context, replica.state.info().revocations_version).await
        }
        AdminRequest::BindName { name, subject, retry_id } => {
            bind_name(replica, context, name, subject, retry_id).await
        }
        AdminRequest::ReadAudit(from) => {
            Ok(AdminReply::Audit(audit::read(replica, context, from).await?))
        }
        AdminRequest::ListTokens { after } => {
            Ok(AdminReply::Tokens(token_list::list(replica, context, after).await?))
        }
        AdminRequest::RevokeToken { name } => {
            revoke(replica, caller, name, None).await.map(|()| AdminReply::Done)
        }
        AdminRequest::RevokeTokenAndWait { name, .. } => {
            revoke(replica, caller, name.clone(), retry_id).await?;
            super::token_names::report_missed_sign_in(replica, context, name).await?;
            list_uninformed(replica, context, replica.state.info().revocations_version).await
        }
        AdminRequest::ListUninformedNodes { version } => {
            list_uninformed(replica, context, version).await
        }
        AdminRequest::ListHooks => {
            trunkline_hooks::list(replica, context).await.map(AdminReply::Hooks)
        }
        AdminRequest::ChangeHooks(change) => {
            trunkline_hooks::change(replica, context, change).await.map(AdminReply::Hooks)
        }
        AdminRequest::Purge(request) => super::purges::answer(replica, context, *request).await,
        AdminRequest::GetStoreSeal => Ok(AdminReply::StoreSeal(replica.state.info().seal)),
        AdminRequest::GetFileLimit => Ok(AdminReply::FileLimit(replica.limits.file_bytes_max)),
        AdminRequest::ListMembers => {
            Ok(AdminReply::Members(replica.log.members().into_iter().map(member_info).collect()))
        }
        AdminRequest::AddReplica { name, address } => {
            if !is_member(replica, &name) {
                let (name, address) = (name.clone(), address.clone());
                let kind = AuditKind::ReplicaAdditionRequested { name, address };
                audit::propose(replica, caller, kind, Command::Noop).await?;
            }
            done(replica.log.add_member(Member { name, address }).await)
        }
        AdminRequest::RemoveReplica { name } => {
            if is_member(replica, &name) {
                let kind = AuditKind::ReplicaRemovalRequested { name: name.clone() };
                audit::propose(replica, caller, kind, Command::Noop).await?;
            }
            done(replica.log.remove_member(&name).await)
        }
        AdminRequest::DescribeDisk => {
            super::disk_info::describe(replica).await.map(AdminReply::Disk)
        }
        AdminRequest::CheckStores => {
            Ok(AdminReply::StoreProblem(super::disk_info::check_stores(replica).await))
        }
        AdminRequest::RewriteRecord => rewrite_record(replica, DiskAge::Unknown).await,
        AdminRequest::RewriteRecordOfCurrentDisk => rewrite_record(replica, DiskAge::Current).await,
    }
}

async fn rewrite_record(replica: &Replica, age: DiskAge) -> Result<AdminReply> {
    replica.log.rewrite_record(age).await.map_err(log_error)?;
    Ok(AdminReply::Done)
}

async fn create_token(
    replica: &Replica,
    context: &RequestContext,
    grant: Grant,
    lifetime_s: u64,
    is_offline: bool,
    retry_id: Option<RetryId>,
) -> Result<AdminReply> {
    let (head, problem) = (replica.state.info().head, "the token's path would match no file");
    refuse_patterns(replica, &context.budget, head, &grant.paths, problem).await?;
    let grant = super::token_names::resolve(replica, context, grant).await?;
    let serial = take_serial(replica, token_id(context.caller())).await?;
    let terms = TokenTerms {
        is_offline,
        ..TokenTerms::new(grant, serial, lifetime_s).created_by(context.caller())
    };
    let terms = token_list::record(replica, context.caller(), terms, retry_id).await?;
    Ok(AdminReply::Token(replica.key.sign_terms(terms)))
}

fn is_member(replica: &Replica, name: &str) -> bool {
    replica.log.members().iter().any(|status| status.member.name == name)
}

async fn bind_name(
    replica: &Replica,
    context: &RequestContext,
    name: String,
    subject: String,
    retry_id: Option<RetryId>,
) -> Result<AdminReply> {
    let people = replica.sign_in.people.as_ref().ok_or_else(SignInReply::not_offered)?;
    let identity = Identity { issuer: people.issuer_url().to_owned(), subject };
    let (caller, time) = (context.caller(), trunkline_auth::now());
    let kind = AuditKind::NameBound { name: name.clone(), identity: identity.clone() };
    let command = Command::Audited {
        entry: AuditEntry { time, by: caller.actor().name, kind }.into(),
        // This makes the log refuse the binding if the caller's token has just been revoked.
        command: Command::TakeSerial(token_id(caller)).encode(),
        retry_id: Some(retry_id.unwrap_or_else(new_retry_id)),
    };
    replica.propose(command.encode()).await?;
    replica.confirm().await?;
    let taken = names_taken_by_binding(replica, context, name, identity).await?;
    if taken.is_empty() {
        return Ok(AdminReply::Done);
    }
    // A repeated request revokes nothing, but must still wait for the nodes to confirm.
    for (name, _) in taken.into_iter().filter(|(_, is_revoked)| !is_revoked) {
        revoke(replica, caller, name, None).await?;
    }
    list_uninformed(replica, context, replica.state.info().revocations_version).await
}

async fn revoke(
    replica: &Replica,
    caller: &Caller,
    name: String,
    retry_id: Option<RetryId>,
) -> Result<()> {
    let through = take_serial(replica, token_id(caller)).await?;
    let kind = match Revocations::serial_in(&name) {
        Some((serial, _)) => AuditKind::SerialRevoked { serial },
        None => AuditKind::NameRevoked { name: name.clone() },
    };
    let command = Command::Revoke { name: name.clone(), through };
    audit::propose_once(replica, caller, kind, command, retry_id).await?;
    // Catch up, so that this replica refuses the token's reads by the time that it replies.
    replica.confirm().await?;
    // The log may have ignored this command for an earlier copy, which covers fewer serials.
    let through = replica
        .state
        .progress()
        .revocations
        .0
        .get(&name)
        .map_or(through, |logged| through.min(*logged));
    stored_revocations::store(replica, name, through).await
}

fn member_info(
    MemberStatus { member, is_voter, lag_entries, silent_ms, .. }: MemberStatus,
) -> MemberInfo {
    MemberInfo { name: member.name, is_voter, lag_entries, silent_ms }
}

/// Returns a serial that is higher than that of every earlier token. Fails if the caller's token has
/// been revoked.
pub(super) async fn take_serial(replica: &Replica, caller: TokenId) -> Result<u64> {
    match replica.propose(Command::TakeSerial(caller).encode()).await? {
        Outcome::Serial(count) => Ok(replica.first_serial + offset_of_old_losses(replica) + count),
        other => Err(unexpected(other)),
    }
}

/// The serial that the log gives out next, as far as this replica knows. No earlier revocation of a
/// name covers it, and every later revocation does.
pub(super) fn next_serial(replica: &Replica) -> u64 {
    replica.first_serial + offset_of_old_losses(replica) + replica.state.info().token_serial + 1
}

/// For each loss of data that release 0.1.0 accepted, it added 2^20 to the log's term and 2^40 to all
/// later serials. A revocation must cover those serials.
fn offset_of_old_losses(replica: &Replica) -> u64 {
    let loss_count = replica.log.status().borrow().term >> 20;
    loss_count << 40
}

fn check_access(caller: &Grant, request: &AdminRequest) -> Result<()> {
    if caller.role < Role::Admin {
        return Err(Error::forbidden("this needs a token with the role admin"));
    }
    // A token records only its issuer, so it would not count as an agent of the issuer's person.
    if let (AdminRequest::CreateToken { grant, .. }, Some(person)) = (request, &caller.acts_for)
        && grant.role > Role::Read
        && !caller.is_full_admin()
    {
        return Err(Error::forbidden(format!(
            "this token belongs to an agent of {person}, so it may only create read tokens; ask \
             an administrator for a token with `--for`"
        )));
    }
    let is_allowed = match request {
        _ if caller.is_full_admin() => true,
        AdminRequest::CheckStores | AdminRequest::ListMembers | AdminRequest::ListTokens { .. } => {
            true
        }
        AdminRequest::CreateToken { grant, .. } => {
            // An empty list of paths means anywhere.
            let is_within =
                !grant.paths.is_empty() && grant.paths.iter().all(|path| caller.may_touch(path));
            match grant.role {
                // Replicas trust a regional cache's token further than an ordinary reader's.
                _ if grant.is_regional_cache() => false,
                // Such a token always counts as an agent of its issuer.
                _ if grant.acts_for.is_some() => false,
                Role::Read => true,
                Role::Land => is_within,
                // A token records only its direct issuer. Revoking this caller would not revoke the
                // tokens that the new administrator creates.
                Role::Admin => false,
            }
        }
        _ => false,
    };
    if !is_allowed {
        return Err(Error::forbidden(format!(
            "this admin token is limited to {}, so it may only create read tokens, and land \
             tokens for those paths; use an admin token with no path limit",
            caller.describe_paths()
        )));
    }
    Ok(())
}

fn check_form(request: &AdminRequest) -> Result<()> {
    match request {
        AdminRequest::CreateToken { grant, .. }
        | AdminRequest::AuditFoundingToken { grant, .. } => grant.check_form(),
        AdminRequest::BindName { name, subject, .. } => check_binding(name, subject),
        AdminRequest::CreateOfflineToken { grant, lifetime_s, .. } => {
            grant.check_form().and(grant.check_offline(*lifetime_s))
        }
        AdminRequest::RevokeToken { name } | AdminRequest::RevokeTokenAndWait { name, .. } => {
            Grant::check_name(name)
        }
        AdminRequest::AddReplica { name, address } => {
            Grant::check_name(name).and(check_address(address))
        }
        _ => Ok(()),
    }
}

fn check_address(address: &str) -> Result<()> {
    match address.rsplit_once(':') {
        Some((host, port)) if is_one_line(host, HOST_BYTES_MAX) && port.parse::<u16>().is_ok() => {
            Ok(())
        }
        _ => Err(Error::invalid("a replica's address must have the form `host:port`")),
    }
}

fn check_binding(name: &str, subject: &str) -> Result<()> {
    check_subject(subject)?;
    check_name(name).map_err(|problem| Error::invalid(format!("the name {name:?} {problem}")))
}

pub(super) fn check_subject(subject: &str) -> Result<()> {
    if !trunkline_drafts::is_one_line(subject, SUBJECT_BYTES_MAX) {
        return Err(Error::invalid("a subject must be one line of 1 to 255 bytes"));
    }
    Ok(())
}
