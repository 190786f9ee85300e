//! Records the heads that the Git gateways offer, so that no gateway offers an older one later.

use trunkline_model::Seq;
use trunkline_protocol::{Error, GitHeadOffer, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{Command, offered_git_head};

use super::{Replica, disk_error};
use crate::state::LiveState;

pub(super) async fn offer(
    replica: &Replica,
    context: &RequestContext,
    GitHeadOffer { repository, seq }: GitHeadOffer,
) -> Result<Option<Seq>> {
    check_is_gateway(context)?;
    replica.confirm().await?;
    let read = move |_: &Replica, live: &LiveState| {
        offered_git_head(live, &repository).map_err(disk_error)
    };
    let offered = replica.compute(&context.budget, read).await?;
    if seq <= offered.unwrap_or(Seq::ZERO) {
        return Ok(offered);
    }
    replica.propose(Command::OfferGitHead { repository, seq }.encode()).await?;
    Ok(Some(seq))
}

pub(super) fn check_is_gateway(context: &RequestContext) -> Result<()> {
    if !context.caller().is_git_gateway() {
        return Err(Error::forbidden(
            "only a Git gateway's own token may record Git commits; give the gateway a token whose \
             name starts with `git:`",
        ));
    }
    Ok(())
}
