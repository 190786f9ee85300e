//! Administrators' requests.

use trunkline_consensus::{Member, MemberStatus};
use trunkline_protocol::{
    AdminReply, AdminRequest, Caller, Error, Grant, MemberInfo, Result, Revocations, Role,
};
use trunkline_repo::{ReadService, RequestContext};
use trunkline_state::{Command, Outcome};

use super::informed_nodes::list_uninformed;
use super::validate::is_one_line;
use super::{Replica, deployment, eras, log_error, stored_revocations, token_list, unexpected};
use crate::state::token_id;

const NAME_BYTES_MAX: usize = 256;
/// A token holds its paths, and travels in an HTTP header of limited size.
const TOKEN_PATH_BYTES_MAX: usize = 8 << 10;
const COUNT_BITS: u32 = Revocations::COUNT_BITS;

pub(super) async fn admin(
    replica: &Replica,
    context: &RequestContext,
    request: AdminRequest,
) -> Result<AdminReply> {
    let caller = context.caller();
    check_access(&caller.grant, &request)?;
    check_form(&request)?;
    // `AcceptDataLoss` runs without a quorum, so it cannot catch up here. Instead, the log checks
    // the token against the revocations of each replica that it can reach.
    if request != AdminRequest::AcceptDataLoss {
        replica.confirm().await?;
        context.token.check_standing(&*replica.known_revocations()?)?;
    }
    context.token.check_revocation(&replica.state.progress().revocations)?;
    let done = |outcome: Result<(), _>| outcome.map(|()| AdminReply::Done).map_err(log_error);
    match request {
        AdminRequest::CreateToken { grant, lifetime_s } => {
            let grant = super::token_names::resolve(replica, context, grant).await?;
            let serial = take_serial(replica, caller).await?;
            let marks = deployment::marks(replica, serial).await?;
            let token = replica.key.sign_for(caller, &grant, serial, lifetime_s, marks);
            token_list::record(replica, caller, &token).await?;
            Ok(AdminReply::Token(token))
        }
        AdminRequest::ListTokens { after } => {
            Ok(AdminReply::Tokens(token_list::list(replica, context, after).await?))
        }
        AdminRequest::RevokeToken { name } => {
            revoke(replica, caller, name).await.map(|()| AdminReply::Done)
        }
        AdminRequest::RevokeTokenAndWait { name } => {
            revoke(replica, caller, name).await?;
            list_uninformed(replica, replica.state.info().revocations_version).await
        }
        AdminRequest::ListUninformedNodes { version } => list_uninformed(replica, version).await,
        AdminRequest::GetFileLimit => Ok(AdminReply::FileLimit(replica.limits.file_bytes_max)),
        AdminRequest::ListMembers => {
            Ok(AdminReply::Members(replica.log.members().into_iter().map(member_info).collect()))
        }
        AdminRequest::AddReplica { name, address } => {
            done(replica.log.add_member(Member { name, address }).await)
        }
        AdminRequest::RemoveReplica { name } => done(replica.log.remove_member(&name).await),
        AdminRequest::AcceptDataLoss => {
            let stored = stored_revocations::read_missing(replica).await?;
            let known = replica.state.progress().revocations;
            context.token.check_standing(&stored.merged_with(Some(&known)))?;
            let trunk = replica.key.trunk();
            let claim = |lowest, survivor| eras::claim(&replica.store, trunk, lowest, survivor);
            done(replica.log.accept_data_loss_in(token_id(caller).encode(), claim).await)
        }
    }
}

async fn revoke(replica: &Replica, caller: &Caller, name: String) -> Result<()> {
    let through = take_serial(replica, caller).await?;
    replica.propose(Command::Revoke { name: name.clone(), through }.encode()).await?;
    // Catch up, so that this replica refuses the token's reads by the time that it replies.
    replica.confirm().await?;
    stored_revocations::store(replica, name, through).await
}

fn member_info(
    MemberStatus { member, is_voter, lag_entries, silent_ms, .. }: MemberStatus,
) -> MemberInfo {
    MemberInfo { name: member.name, is_voter, lag_entries, silent_ms }
}

/// Returns a serial that is higher than that of every earlier token. Accepting data loss can rewind
/// the counter, so the serial includes the era. Fails if the caller's token has been revoked.
async fn take_serial(replica: &Replica, caller: &Caller) -> Result<u64> {
    let era = async || replica.log.era().await.map_err(log_error);
    let before = era().await?;
    match replica.propose(Command::TakeSerial(token_id(caller)).encode()).await? {
        Outcome::Serial(count) if era().await? == before => Ok(before << COUNT_BITS | count),
        Outcome::Serial(_) => Err(Error::unavailable("data was given up meanwhile; try again")),
        other => Err(unexpected(other)),
    }
}

/// The lowest serial of this era, which no token or revocation takes.
pub(super) fn first_serial_of(era: u64) -> u64 {
    era << COUNT_BITS
}

/// The era in which the token with this serial was created.
pub(super) fn era_of_serial(serial: u64) -> u64 {
    serial >> COUNT_BITS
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
        AdminRequest::ListMembers | AdminRequest::ListTokens { .. } => true,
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
            "this admin token is limited to {:?}, so it may only create read tokens, and land \
             tokens for those paths; use an admin token with no path limit",
            caller.paths
        )));
    }
    Ok(())
}

fn check_form(request: &AdminRequest) -> Result<()> {
    match request {
        AdminRequest::CreateToken { grant, .. } => check_grant(grant),
        AdminRequest::RevokeToken { name } | AdminRequest::RevokeTokenAndWait { name } => {
            check_name(name)
        }
        AdminRequest::AddReplica { name, address } => check_name(name).and(check_address(address)),
        _ => Ok(()),
    }
}

fn check_grant(grant: &Grant) -> Result<()> {
    check_name(&grant.name)?;
    grant.acts_for.as_deref().map_or(Ok(()), check_name)?;
    if grant.role == Role::Read && !grant.paths.is_empty() {
        return Err(Error::invalid(
            "paths limit only where a token may land, and a read token can read everything; \
             leave out the paths",
        ));
    }
    let path_bytes: usize = grant.paths.iter().map(|path| 1 + path.as_bytes().len()).sum();
    if path_bytes > TOKEN_PATH_BYTES_MAX {
        return Err(Error::invalid(
            "a token's paths may have 8 KiB in all; name the folders that hold them instead",
        ));
    }
    Ok(())
}

fn check_name(name: &str) -> Result<()> {
    if !is_one_line(name, NAME_BYTES_MAX) {
        return Err(Error::invalid("a name must be one line of 1 to 256 bytes"));
    }
    Ok(())
}

fn check_address(address: &str) -> Result<()> {
    match address.rsplit_once(':') {
        Some((host, port)) if is_one_line(host, NAME_BYTES_MAX) && port.parse::<u16>().is_ok() => {
            Ok(())
        }
        _ => Err(Error::invalid("a replica's address must have the form `host:port`")),
    }
}
