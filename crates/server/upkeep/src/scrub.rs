//! Reads both copies of every content once a week, and replaces one that is damaged. The leader does it.
//!
//! A listing does not show damage, and a reader is served by either store. So a damaged copy would
//! otherwise go unnoticed until the other store was lost.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use trunkline_store::{Error, Section};

use crate::host::Replica;
use crate::mirror::sections;

/// Bounds the memory to twice this many objects of up to 1 MiB, and leaves most reads to others.
const BATCH_OBJECTS: usize = 16;
/// The sections are read in this many steps, which are spread over the week.
const STEPS_PER_WEEK: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Runs for as long as it is polled.
pub(crate) async fn keep_scrubbing(replica: &Replica) {
    if replica.store().each().len() < 2 {
        return;
    }
    let step_time = Duration::from_secs(replica.limits().week_s.max(1)) / STEPS_PER_WEEK as u32;
    // A new leader does not wait first, or frequent elections would keep the scrub from ever running.
    loop {
        let began = Instant::now();
        match take_step(replica).await {
            Ok(()) => sleep_until(began + step_time).await,
            Err(cause) => {
                tracing::debug!(%cause, "cannot scrub the blob stores; trying again");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

/// The number of the next step is kept in the stores, so that the next leader goes on from there.
async fn take_step(replica: &Replica) -> Result<(), Error> {
    let name = format!("mirror/{}.scrub", replica.trunk_id());
    let text = replica.store().get_named(&name).await?.unwrap_or_default();
    let step = String::from_utf8_lossy(&text).parse().unwrap_or(0) % STEPS_PER_WEEK;
    for section in sections(replica) {
        let number = match section {
            Section::Permanent(first_byte) => usize::from(first_byte),
            Section::Staging(week) => week as usize,
        };
        if number % STEPS_PER_WEEK == step {
            scrub(replica, section).await?;
        }
    }
    replica.store().put_named(&name, (step + 1).to_string().into()).await
}

async fn scrub(replica: &Replica, section: Section) -> Result<(), Error> {
    for batch in replica.store().list_objects(section).await?.chunks(BATCH_OBJECTS) {
        let answers = replica.store().get_all_repairing(section.area(), batch.to_vec()).await;
        // The store's client has logged and counted each failure. One bad key must not hold the scrub
        // up, but after an outage the step is taken again.
        if answers.iter().any(|(_, answer)| matches!(answer, Err(Error::Unavailable(_)))) {
            replica.store().areas().await?;
        }
    }
    Ok(())
}
