use std::collections::BTreeSet;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use trunkline_client::Client;
use trunkline_model::RepoPath;
use trunkline_protocol::{AdminReply, AdminRequest, Grant, Revocations, Role, TokenInfo};

use super::cluster::note_running;
use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::limiting_path;
use crate::render::{self, harmless, table};
use crate::working_copy::{path_text, paths_json};

/// Covers a heartbeat that was on its way, and the time that a node takes to end open downloads.
const LEASE_MARGIN: Duration = Duration::from_secs(5);

/// Git gateways, search nodes, node caches and their peers confirm nothing, and follow a regional cache
/// within this time.
const DOWNSTREAM_DELAY: Duration = Duration::from_secs(5);

/// The cluster has no record of these tokens, and cannot tell whether any of them is still valid.
const UNLISTED: &str = "This list leaves out the tokens that `init` and `up` wrote, and any that were \
    created before the cluster reached feature level 2. `token revoke NAME` ends those too.";

/// Create, list and revoke access tokens
///
/// All of these commands but `print` need a token with the role `admin`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token and print it
    Create {
        /// The holder's name, which is recorded with each landed change and used by `revoke`
        #[arg(long)]
        name: String,
        /// What the token may do; each role includes the roles before it
        #[arg(long, value_parser = role())]
        role: Role,
        /// Let the token land changes only in this file or folder; may be repeated
        ///
        /// Paths do not limit reading. An admin token with paths may only create `read` and `land`
        /// tokens within them, and revoking it also revokes those tokens.
        #[arg(long = "path", value_name = "PREFIX", value_parser = limiting_path())]
        paths: Vec<RepoPath>,
        /// Make the token for an agent of the person whose token has this name
        ///
        /// In a review the two count as one author, so neither can approve the other's draft. If the
        /// name is an agent's, the token is for that agent's person. A token or a policy must have the name.
        #[arg(long = "for", value_name = "NAME")]
        acts_for: Option<String>,
        /// How long the token lasts, such as `12h` or `30days`
        ///
        /// The new token never expires later than the token that creates it.
        #[arg(long, value_name = "TIME", default_value = "1year")]
        expires_in: humantime::Duration,
        /// Let a region that is cut off keep serving its cached files to this token
        ///
        /// Other tokens stop working there after 60 seconds, because the region cannot learn of
        /// revocations. This needs `--role read`, and `--expires-in` of at most 24 hours.
        // Off by default because it weakens revocation. Turn it on for CI. See journal/222-offline-tokens.md.
        #[arg(long)]
        offline: bool,
    },
    /// Give a name to a person who signs in
    ///
    /// A person gets their name at their first sign-in, unless another person or a token has had it.
    /// Use this command in that case, or to rename a person. If that takes a name from a person who
    /// has signed in with it, the command also revokes that name.
    Bind {
        /// The name that policies and the history know the person by
        name: String,
        /// The provider's id for the person, which a refused sign-in shows
        #[arg(long, value_name = "SUB")]
        subject: String,
    },
    /// Print the token that commands use, for example as the password for Git
    Print,
    /// List the tokens that `token create` has made and that have not expired
    ///
    /// The tokens themselves are not stored, and cannot be shown again. The tokens that `init` and `up`
    /// write into a cluster's folder are not listed, nor are those that were created before the cluster
    /// reached feature level 2. An admin token with paths sees only the tokens that it has created.
    List,
    /// Revoke every token with a given name, or one token
    ///
    /// The tokens cannot land from that moment on. The command exits with 0 once every replica and regional
    /// cache has confirmed, which takes 5 seconds. If one is down or cut off, the command names it after about
    /// a minute and exits with 75. Run it again once that node is back, or stop and retire the node.
    /// Only an offline token goes on working in a cut-off region, until it expires. A token that is created later with the same name is valid.
    Revoke {
        /// The name that the tokens were created with, or `CREATOR/NAME` as reviews and `audit` show it
        #[arg(required_unless_present = "serial")]
        name: Option<String>,
        /// Revoke only the token with this serial number
        ///
        /// `token list`, `audit` and the nodes' access logs show serial numbers.
        #[arg(long, value_name = "S", conflicts_with = "name")]
        serial: Option<u64>,
        /// Only record the revocation, and exit with 0 although some nodes may still serve reads
        #[arg(long)]
        no_wait: bool,
    },
}

/// Unlike `json!`, this keeps the token as the first field, where scripts have always found it.
#[derive(serde::Serialize)]
struct CreatedToken<'a> {
    token: &'a str,
    serial: u64,
}

fn role() -> impl TypedValueParser<Value = Role> {
    let parse = |name: String| serde_json::from_value(name.into());
    PossibleValuesParser::new(["read", "land", "admin"]).try_map(parse)
}

pub async fn run(context: &Context, args: Args) -> Result {
    let client = context.client()?;
    match args.action {
        Action::Create { name, role, paths, acts_for, expires_in, offline } => {
            let grant = Grant { name, role, paths, acts_for };
            let lifetime_s = expires_in.as_secs();
            let request = match offline {
                true => AdminRequest::CreateOfflineToken {
                    grant,
                    lifetime_s,
                    retry_id: Some(trunkline_protocol::new_retry_id()),
                },
                false => AdminRequest::CreateToken {
                    grant,
                    lifetime_s,
                    retry_id: Some(trunkline_protocol::new_retry_id()),
                },
            };
            let AdminReply::Token(token) = client.admin(request).await? else {
                return Err(CommandError::failed("the cluster answered with no token"));
            };
            note_running(context, &client, None).await;
            let serial = trunkline_auth::claimed_caller(&token)?.own_serial();
            context.ui.result(&CreatedToken { token: &token, serial }, &token)
        }
        Action::Bind { name, subject } => {
            // Both usually come from a list that the provider has exported.
            let [name, subject] =
                [name, subject].map(|text| text.trim_start_matches('\u{feff}').trim().to_owned());
            let answer = json!({"name": name, "subject": subject});
            let text = format!("The person with the subject {subject:?} now signs in as {name:?}.");
            let retry_id = Some(trunkline_protocol::new_retry_id());
            let reply = client.admin(AdminRequest::BindName { name, subject, retry_id }).await?;
            // A binding that takes a name away revokes that name's tokens.
            wait_for_nodes(context, &client, reply, false).await?;
            context.ui.result(&answer, text)
        }
        Action::Print => {
            let token = context.settings()?.token()?;
            context.ui.result(&json!({"token": token, "trunk": client.trunk().to_string()}), token)
        }
        Action::List => list(context, &client).await,
        Action::Revoke { serial: Some(serial), no_wait, .. } => {
            let reply = client
                .admin(AdminRequest::RevokeSerial(serial, Some(trunkline_protocol::new_retry_id())))
                .await?;
            wait_for_nodes(context, &client, reply, no_wait).await?;
            let text = format!("Revoked the token with the serial number {serial}.");
            context.ui.result(&json!({"serial": serial}), text)
        }
        Action::Revoke { name, no_wait, .. } => {
            revoke(context, &client, &name.unwrap_or_default(), no_wait).await
        }
    }
}

async fn revoke(context: &Context, client: &Client, name: &str, no_wait: bool) -> Result {
    // The list comes first, because the caller may be revoking their own token. Not every token is
    // listed, so the revocation is recorded whatever the list holds.
    let listed = match listed_tokens(client).await {
        Err(error) if error.exit_code() == 75 => return Err(error),
        listed => listed.unwrap_or_default(),
    };
    note_running(context, client, None).await;
    let reply = client
        .admin(AdminRequest::RevokeTokenAndWait {
            name: name.into(),
            retry_id: Some(trunkline_protocol::new_retry_id()),
        })
        .await?;
    wait_for_nodes(context, client, reply, no_wait).await?;
    let names_of = |TokenInfo { grant, issuer, .. }: &TokenInfo| {
        BTreeSet::from([grant.name.clone(), grant.actor(issuer.as_ref()).name])
    };
    let in_use = Vec::from_iter(listed.iter().filter(|it| !it.is_revoked).flat_map(names_of));
    let names = || in_use.iter().map(String::as_str);
    let simplified = |name: &str| name.trim().to_lowercase();
    let similar =
        BTreeSet::from_iter(names().filter(|it| *it != name && simplified(it) == simplified(name)));
    let token_count = names().filter(|it| *it == name).count();
    let mut text = match token_count {
        0 => format!(
            "No listed token in use has the name {name:?}. The name is revoked all the same, which \
             ends any token that `token list` does not show."
        ),
        _ => format!("Revoked {} of {}.", render::count(token_count, "token"), harmless(name)),
    };
    text.extend(similar.iter().map(|it| format!("\nThe tokens of {it:?} are still valid.")));
    let answer = json!({"revoked": name, "token_count": token_count, "similar_names": similar});
    context.ui.result(&answer, text)
}

/// Waits until every replica and regional cache has confirmed the revocation, if the reply is about one.
///
/// A node that is cut off usually stops serving when its lease ends. But it may renew that lease from an
/// older copy of the blob store, so only its confirmation counts.
async fn wait_for_nodes(
    context: &Context,
    client: &Client,
    reply: AdminReply,
    no_wait: bool,
) -> Result {
    let AdminReply::UninformedNodes { version, mut names } = reply else { return Ok(()) };
    if !names.is_empty() {
        context.ui.note(format_args!(
            "These nodes have not confirmed the revocation yet, and may still serve reads: {}.",
            harmless(&names.join(", "))
        ));
    }
    if no_wait {
        return Ok(());
    }
    let all_confirmed = async {
        while !names.is_empty() {
            // The request fails if the caller has revoked their own token.
            match client.admin(AdminRequest::ListUninformedNodes { version }).await {
                Ok(AdminReply::UninformedNodes { names: left, .. }) => names = left,
                _ => sleep(Duration::from_secs(1)).await,
            }
        }
    };
    if timeout(Revocations::LEASE + LEASE_MARGIN, all_confirmed).await.is_err() {
        let problem = "the revocation is recorded, but these nodes have not confirmed it, and may still \
                       serve reads with the tokens";
        let lines = names.iter().map(|name| harmless(name).into_owned()).collect();
        return Err(CommandError::failed(problem)
            .with_details(lines, json!({"unconfirmed": names}))
            .retryable()
            .hint(
                "run the command again once they are back; to retire a node, stop it, and remove it \
                 from the cluster or revoke a cache's name",
            ));
    }
    sleep(DOWNSTREAM_DELAY).await;
    Ok(())
}

async fn listed_tokens(client: &Client) -> Result<Vec<TokenInfo>> {
    let (mut tokens, mut next) = (Vec::new(), Some(None));
    while let Some(after) = next {
        let AdminReply::Tokens(page) = client.admin(AdminRequest::ListTokens { after }).await?
        else {
            return Err(CommandError::failed("the cluster answered with no list of tokens"));
        };
        tokens.extend(page.items);
        next = page.next.map(Some);
    }
    Ok(tokens)
}

async fn list(context: &Context, client: &Client) -> Result {
    let mut tokens = listed_tokens(client).await?;
    tokens.sort_by(|one, other| one.grant.name.cmp(&other.grant.name));
    if context.ui.is_json() {
        let tokens: Value = tokens.iter().map(token_json).collect();
        return context.ui.json(&json!({"tokens": tokens, "note": UNLISTED}));
    }
    let titles =
        ["NAME", "SERIAL", "ROLE", "CREATED BY", "EXPIRES", "PATHS"].map(String::from).to_vec();
    // The note comes first, because a pager takes over the terminal.
    context.ui.note(UNLISTED);
    context.ui.page();
    context
        .ui
        .line(table(&Vec::from_iter([titles].into_iter().chain(tokens.iter().map(token_row)))))
}

fn token_row(
    TokenInfo { grant, created_by, expires, is_revoked, serial, .. }: &TokenInfo,
) -> Vec<String> {
    vec![
        harmless(&grant.name).into_owned(),
        serial.map(|serial| serial.to_string()).unwrap_or_default(),
        json!(grant.role).as_str().unwrap_or_default().to_owned(),
        harmless(created_by).into_owned(),
        if *is_revoked { "revoked".to_owned() } else { render::time(*expires) },
        Vec::from_iter(grant.paths.iter().map(path_text)).join(", "),
    ]
}

fn token_json(token: &TokenInfo) -> Value {
    json!({
        "name": token.grant.name,
        "serial": token.serial,
        "offline": token.is_offline == Some(true),
        "role": token.grant.role,
        "paths": paths_json(&token.grant.paths),
        "acts_for": token.grant.acts_for,
        "created_by": token.created_by,
        "created": token.created,
        "expires": token.expires,
        "revoked": token.is_revoked,
    })
}
