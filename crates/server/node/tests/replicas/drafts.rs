//! Drafts under limits and weeks that are shorter than the defaults.

use trunkline_model::{ChangeId, Seq, VersionNumber, codec};
use trunkline_protocol::{
    ErrorCode, LandRequest, Result, SaveRequest, SubmitRequest, Submitted, new_retry_id,
};

use crate::contents::writer;
use crate::harness::{Cluster, request, until};

async fn save(
    client: &trunkline_client::Client,
    LandRequest { base, stack, objects, .. }: LandRequest,
    parent: Option<VersionNumber>,
) -> Result<VersionNumber> {
    let (retry_id, replaces) = (new_retry_id(), Vec::new());
    let request = SaveRequest {
        retry_id,
        base,
        base_id: None,
        parent,
        stack,
        replaces,
        objects,
        spares_other_saves: false,
        keeps_mode: Vec::new(),
    };
    Ok(client.save_drafts(request).await?[0])
}

#[tokio::test]
async fn a_version_lives_from_its_own_save_and_not_from_that_of_its_parent() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].limits.week_s = 1;
    cluster.start_all().await;
    let client = &cluster.client;
    let week_of = async |number| client.draft_version(number).await.unwrap().week;
    let parent = save(client, request("parent", 0, &[("a", "1")]), None).await.unwrap();
    let mut parent = (parent, week_of(parent).await);
    until(async || match save(client, request("child", 0, &[("b", "1")]), Some(parent.0)).await {
        Ok(child) => (week_of(child).await > parent.1).then_some(()),
        // On a slow machine the parent may expire first.
        Err(error) => {
            assert_eq!(error.code, ErrorCode::Expired, "{error}");
            let saved = save(client, request("parent", 0, &[("a", "1")]), None).await.unwrap();
            parent = (saved, week_of(saved).await);
            None
        }
    })
    .await;
}

#[tokio::test]
async fn a_draft_that_is_too_large_for_the_pool_of_small_lands_is_submitted() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].admission.land_memory_bytes = 2 << 20;
    cluster.start_all().await;
    let ada = writer(&cluster.only(0), "ada").await;
    let paths = Vec::from_iter((0..5000).map(|n| format!("{}/{n}", n / 100)));
    let files = Vec::from_iter(paths.iter().map(|path| (path.as_str(), "")));
    save(&ada, request("large", 0, &files), None).await.unwrap();
    let submitted = ada.submit_draft(SubmitRequest::new(ChangeId::new("large").unwrap())).await;
    assert_eq!(submitted, Ok(Submitted::Landed { seq: Seq(1) }));
}

/// The review shows a draft against the parent that its save has sent, so it must lie on no other.
#[tokio::test]
async fn a_submit_cannot_leave_a_receipt_that_a_later_save_takes_for_its_own() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.start_all().await;
    let client = &cluster.client;
    client.land(request("start", 0, &[("POLICY", "owners = ['olga']")])).await.unwrap();
    save(client, request("parent", 1, &[("notes", "harmless")]), None).await.unwrap();

    let lower = request("parent", 1, &[("a", "evil")]);
    let upper = request("child", 1, &[("a", "evil, and a harmless line")]);
    let (stack, objects) =
        ([lower.stack, upper.stack].concat(), [lower.objects, upper.objects].concat());
    let (retry_id, base, parent) = (new_retry_id(), Seq(1), None::<VersionNumber>);
    // This is how a replica derives the id of a save's receipts.
    let derived = stack.iter().fold(retry_id.step(codec::encode(&(base, parent))), |id, it| {
        id.step(codec::encode(&(&it.change_id, &it.message, it.changes.digest())))
    });
    let submit = SubmitRequest::new(stack[0].change_id.clone());
    client.submit_draft(SubmitRequest { retry_id: derived, wait: true, ..submit }).await.unwrap();

    let (sent, replaces) = (stack[0].changes.digest(), Vec::new());
    let request = SaveRequest {
        retry_id,
        base,
        base_id: None,
        parent,
        stack,
        replaces,
        objects,
        spares_other_saves: false,
        keeps_mode: Vec::new(),
    };
    let child = client.save_drafts(request).await.unwrap()[1];
    let beneath = client.draft_version(child).await.unwrap().parent.unwrap();
    assert_eq!(client.draft_version(beneath).await.unwrap().digest, sent);
}
