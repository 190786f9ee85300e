use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;
use trunkline_protocol::{AuditEntry, AuditEvent};

use crate::context::Context;
use crate::error::Result;
use crate::render::{self, harmless};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Show who signed in, and who changed tokens, policies, branches, tags or the cluster
///
/// The events are numbered from 1 with no gaps, and are shown oldest first. With `--json`, each is
/// one line. The command needs an admin token with no path limit.
#[derive(clap::Args)]
pub struct Args {
    /// The number of the first event to show
    #[arg(long, value_name = "E", default_value_t = 1)]
    from: u64,
    /// Keep running, and show new events as they happen
    #[arg(long)]
    follow: bool,
}

pub async fn run(context: &Context, Args { mut from, follow }: Args) -> Result {
    let (client, mut has_connected) = (context.client()?, false);
    loop {
        let events = match client.audit_events(from).await {
            Err(error) if follow && has_connected && error.is_retryable() => Vec::new(),
            events => events?,
        };
        has_connected = true;
        events.iter().try_for_each(|event| context.ui.result(event, line(event)))?;
        context.ui.flush()?;
        match events.last() {
            Some(last) => from = last.number + 1,
            None if follow => sleep(POLL_INTERVAL).await,
            None => return Ok(()),
        }
    }
}

fn line(AuditEvent { number, entry: AuditEntry { time, by, kind } }: &AuditEvent) -> String {
    let mut fields = json!(kind);
    let kind = fields["kind"].take();
    let kind = kind.as_str().unwrap_or_default();
    let mut line = format!("{number}  {}  {by}  {kind} ", render::time(*time));
    let fields = fields.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null());
    line.extend(fields.map(|(name, value)| format!(" {name}={value}")));
    harmless(&line).into_owned()
}
