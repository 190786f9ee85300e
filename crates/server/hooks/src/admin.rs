//! Lists and changes the hooks. The caller must have checked that the token is an administrator's.

use trunkline_drafts::{Host, refuse_patterns};
use trunkline_protocol::{Error, Hook, HookChange, HookList, HookSettings, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    Command, HookCommand, disk_error, is_hook_holder, read_hooks, refusal_error, token_id,
};

use crate::limits::{HOOKS_MAX, PATHS_MAX};
use crate::receiver::parse_url;

/// The hooks, as far as this replica has applied the log.
pub async fn list(host: &dyn Host, context: &RequestContext) -> Result<HookList> {
    // The version is read first, so that no command can name a later version than its proposer has seen.
    let version = host.info().hooks_version;
    let hooks =
        host.compute(&context.budget, |_, live| read_hooks(live).map_err(disk_error)).await?;
    Ok(HookList { hooks, end: host.info().feeds_end(), version })
}

/// Carries out a change, and gives the hooks after it.
pub async fn change(
    host: &dyn Host,
    context: &RequestContext,
    change: HookChange,
) -> Result<HookList> {
    let receiver_host = match &change {
        HookChange::Add(settings) => {
            check_settings(settings)?;
            let (paths, problem) = (settings.paths.paths(), "the hook would get no events");
            refuse_patterns(host, &context.budget, host.info().head, paths, problem).await?;
            parse_url(&settings.url)?.host_str().map(str::to_owned)
        }
        _ => None,
    };
    // A round fails only if another administrator's change has succeeded.
    loop {
        let list = list(host, context).await?;
        if is_in_effect(&change, &list.hooks)? && !must_take_over(host, context, &change).await? {
            return Ok(list);
        }
        let (token, time) = (token_id(context.caller()), trunkline_auth::now());
        let command = HookCommand {
            token,
            time,
            version: list.version,
            change: change.clone(),
            host: receiver_host.clone(),
        };
        let entry = Command::ChangeHooks(Box::new(command)).encode();
        host.propose_entry(&context.budget, entry).await?.map_err(refusal_error)?;
        host.confirm().await?;
    }
}

/// Whether the change resumes a hook that still runs on another token's authority.
async fn must_take_over(
    host: &dyn Host,
    context: &RequestContext,
    change: &HookChange,
) -> Result<bool> {
    let HookChange::Resume(id) = change.clone() else { return Ok(false) };
    let token = token_id(context.caller());
    let is_holder = host.compute(&context.budget, move |_, live| {
        is_hook_holder(live, &id, token).map_err(disk_error)
    });
    Ok(!is_holder.await?)
}

/// Fails if the change cannot take effect.
fn is_in_effect(change: &HookChange, hooks: &[Hook]) -> Result<bool> {
    let find = |id: &str| hooks.iter().find(|hook| hook.settings.id == id);
    let existing = |id: &str| find(id).ok_or_else(|| Error::not_found("there is no such hook"));
    match change {
        HookChange::Add(settings) if find(&settings.id).is_some() => Ok(true),
        HookChange::Add(_) if hooks.len() >= HOOKS_MAX => Err(Error::too_large(format!(
            "a cluster may have {HOOKS_MAX} hooks; remove one, or let one receiver serve several systems"
        ))),
        HookChange::Add(_) => Ok(false),
        HookChange::Remove(id) => Ok(find(id).is_none()),
        HookChange::Pause(id) => Ok(existing(id)?.is_paused),
        HookChange::Resume(id) => Ok(!existing(id)?.is_paused),
    }
}

fn check_settings(HookSettings { id, kinds, paths, .. }: &HookSettings) -> Result<()> {
    let known = HookSettings::all_kinds().filter(|known| kinds.iter().any(|kind| kind == known));
    let problem = if id.len() > 32 || !id.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        "a hook's id may have up to 32 letters and digits".to_owned()
    } else if kinds.is_empty() || known.count() != kinds.len() {
        format!(
            "name each kind once, from: {}",
            Vec::from_iter(HookSettings::all_kinds()).join(", ")
        )
    } else if !(1..=PATHS_MAX).contains(&paths.paths().len()) {
        format!("a hook may have 1 to {PATHS_MAX} paths; name the folders that hold them instead")
    } else {
        return Ok(());
    };
    Err(Error::invalid(problem))
}
