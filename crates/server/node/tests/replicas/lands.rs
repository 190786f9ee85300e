//! Verdicts, tokens and the feed, on a healthy cluster.

use futures::{StreamExt, TryStreamExt, future::join_all};
use trunkline_model::{ChangeId, Seq, Timestamp};
use trunkline_protocol::{
    AdminReply, AdminRequest, Authorship, ErrorCode, FeedEvent, Freshness, Role,
};

use crate::harness::{Cluster, assert_tree, cat, grant, many_files, path, request, settled};

#[tokio::test]
async fn a_land_through_any_replica_gets_one_verdict_and_is_readable_on_all() {
    let cluster = Cluster::start(3).await;
    for at in 0..3 {
        let (node, name) = (cluster.only(at), format!("file{at}"));
        let land = async |request: &trunkline_protocol::LandRequest| {
            settled(async || node.land(request.clone()).await).await
        };
        let (first, seq) = (request(&name, 0, &[(&name, "text")]), at as u64 + 1);
        assert_eq!(land(&first).await, Ok(Seq(seq)));
        assert_eq!(land(&request(&name, 99, &[(&name, "text")])).await, Ok(Seq(seq)));

        let reused = land(&request(&name, 99, &[(&name, "other")])).await.unwrap_err();
        assert_eq!((reused.code, reused.seq), (ErrorCode::ChangeIdReused, Some(Seq(seq))));
        let stale = land(&request("stale", 0, &[(&*name, "x"), ("free", "x")])).await.unwrap_err();
        assert_eq!((stale.code, stale.paths), (ErrorCode::Conflict, vec![path(&name)]));
        let early = land(&request("early", seq + 1, &[("free", "x")])).await.unwrap_err();
        assert_eq!(early.code, ErrorCode::Invalid);

        for reader in (0..3).map(|at| cluster.only(at)) {
            assert_eq!(settled(async || cat(&reader, seq, &name).await).await.unwrap(), "text");
            let find =
                async |id| reader.find_change(ChangeId::new(id)?, Freshness::Confirmed).await;
            assert_eq!(settled(async || find(name.as_str()).await).await, Ok(Some(Seq(seq))));
            assert_eq!(settled(async || find("stale").await).await, Ok(None));
        }
    }
}

#[tokio::test]
async fn concurrent_lands_take_every_number_once_and_the_feed_carries_them_in_order() {
    let cluster = Cluster::start(3).await;
    let feed = cluster.client.feed(Seq(1));
    let land = |n: u64| {
        // Each path is wanted by two writers, of whom one wins.
        let request = request(&format!("c{n}"), 0, &[(format!("f{}", n / 2), n.to_string())]);
        let client = &cluster.client;
        async move { client.land(request).await.ok().map(|seq| (seq, format!("c{n}"))) }
    };
    let mut accepted: Vec<_> = join_all((0..600).map(land)).await.into_iter().flatten().collect();
    accepted.sort();
    assert!(accepted.iter().map(|(seq, _)| seq.0).eq(1..=300));

    let landed = feed.try_filter_map(async |event| match event {
        FeedEvent::Landed(land) => {
            Ok(Some((land.summary.seq, land.summary.header.change_id.to_string())))
        }
        _ => Ok(None),
    });
    assert_eq!(landed.take(300).try_collect::<Vec<_>>().await.unwrap(), accepted);
}

#[tokio::test]
async fn a_long_land_goes_in_pieces_is_a_checkpoint_and_names_all_its_conflicts() {
    let cluster = Cluster::start(3).await;
    let (client, files) = (&cluster.client, many_files(12_000, "one"));
    assert_eq!(client.land(request("long", 0, &files)).await, Ok(Seq(1)));
    assert_tree(client, 1, &files.iter().cloned().collect()).await;
    assert_eq!(cat(client, 1, &files[11_999].0).await.unwrap(), files[11_999].1);
    assert_eq!(client.changes(Seq(1)).await.unwrap().len(), 12_000);

    let mut feed = client.feed(Seq(1));
    loop {
        match feed.next().await.unwrap().unwrap() {
            FeedEvent::Landed(land) => assert_eq!(land.changes, None),
            FeedEvent::Checkpoint(checkpoint) if checkpoint.seq == Seq(1) => break,
            _ => {}
        }
    }
    let stale = client.land(request("stale", 0, &files)).await.unwrap_err();
    assert_eq!((stale.code, stale.paths.len()), (ErrorCode::Conflict, 12_000));
}

#[tokio::test]
async fn a_peer_port_that_is_not_loopback_needs_tls() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].server.tls = None;
    cluster.configs[0].peer_listen = "0.0.0.0:0".parse().unwrap();
    cluster.launch(0);
    assert!(cluster.failure(0).await.to_string().contains("add server.tls"));
}

#[tokio::test]
async fn a_token_lands_only_where_as_whom_and_while_it_may() {
    let cluster = Cluster::start(3).await;
    let create = async || {
        let grant = grant("ada", Role::Land, &["docs"]);
        match cluster
            .client
            .admin(AdminRequest::CreateToken { grant, lifetime_s: 600, retry_id: None })
            .await
        {
            Ok(AdminReply::Token(token)) => cluster.client.with_token(&token).unwrap(),
            _ => panic!("no token was made"),
        }
    };
    let ada = create().await;
    let code = async |request| ada.land(request).await.unwrap_err().code;
    assert_eq!(code(request("1", 0, &[("docs2/a", "x")])).await, ErrorCode::Forbidden);
    let mut forged = request("1", 0, &[("docs/a", "x")]);
    forged.stack[0].authorship =
        Some(Authorship { author: "eve".into(), time: Timestamp(1), merged_commits: None });
    assert_eq!(code(forged).await, ErrorCode::Forbidden);
    assert_eq!(ada.land(request("1", 0, &[("docs/a", "x")])).await, Ok(Seq(1)));

    assert!(cluster.client.admin(AdminRequest::RevokeToken { name: "ada".into() }).await.is_ok());
    assert_eq!(code(request("2", 1, &[("docs/b", "x")])).await, ErrorCode::Unauthenticated);
    assert_eq!(create().await.land(request("2", 1, &[("docs/b", "x")])).await, Ok(Seq(2)));
}
