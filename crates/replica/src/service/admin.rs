//! Administrators' requests.

use trunkline_protocol::{AdminReply, AdminRequest, Caller, Error, Result, Role};
use trunkline_trunk::{Command, Outcome};

use super::{Replica, unexpected};

const TOKEN_NAME_BYTES_MAX: usize = 256;

pub(super) async fn admin(
    replica: &Replica,
    caller: &Caller,
    request: AdminRequest,
) -> Result<AdminReply> {
    if caller.grant.role < Role::Admin {
        return Err(Error::forbidden("this needs a token with the role admin"));
    }
    match request {
        AdminRequest::CreateToken { grant, lifetime_s } => {
            check_name(&grant.name)?;
            let serial = take_serial(replica, caller).await?;
            Ok(AdminReply::Token(replica.key.sign(&grant, serial, lifetime_s)))
        }
        AdminRequest::RevokeToken { name } => {
            check_name(&name)?;
            let through = take_serial(replica, caller).await?;
            replica.propose(Command::Revoke { name, through }.encode()).await?;
            // So that this replica refuses the token's reads too by the time that it says so.
            replica.confirm().await?;
            Ok(AdminReply::Done)
        }
    }
}

/// A serial above that of every token so far. A revoked administrator gets none.
async fn take_serial(replica: &Replica, caller: &Caller) -> Result<u64> {
    match replica.propose(Command::TakeSerial(caller.into()).encode()).await? {
        Outcome::Serial(serial) => Ok(serial),
        other => Err(unexpected(other)),
    }
}

fn check_name(name: &str) -> Result<()> {
    if name.is_empty() || name.len() > TOKEN_NAME_BYTES_MAX || name.contains(char::is_control) {
        return Err(Error::invalid("a token's name must be one line of 1 to 256 bytes"));
    }
    Ok(())
}
