//! Drafts, votes and submits racing changes of policy, under random faults.

use std::collections::BTreeSet;
use std::ops::Range;

use trunkline_model::{
    Change, ChangeId, Changes, FileEntry, Mode, RetryId, Seq, Vote, pack_content,
};
use trunkline_protocol::{
    DraftAction, DraftUpdate, LandRequest, NewChangeset, NewReview, SaveRequest,
};
use trunkline_repo::{DraftService, WriteService};
use trunkline_simulation::{Bug, Options, Violation, World, run, sweep_with_reviews};

use crate::{Outcome, busy_cluster};

#[test]
fn the_promises_about_drafts_hold_on_forty_seeds() {
    let summary = sweep_with_reviews(0..40, 4);
    assert!(summary.violations.is_empty(), "{summary}");
    // A cluster that refused every submit would break no other promise.
    assert!(summary.submitted > 40 * 10, "{summary}");
}

#[test]
fn a_seed_with_reviews_replays() {
    assert_eq!(sweep_with_reviews(0..4, 1), sweep_with_reviews(0..4, 2));
}

#[test]
fn a_land_that_is_not_judged_again_is_caught() {
    let options = Options { bug: Some(Bug::StaleJudgement), has_reviews: true, ..Options::new(3) };
    let is_caught = |seed| {
        run(seed, options).violations.values().any(|it| matches!(it, Violation::BrokenPolicy(_)))
    };
    assert!((0..200).any(is_caught));
}

fn changeset(id: &ChangeId, path: &str, file: FileEntry) -> NewChangeset {
    NewChangeset {
        change_id: id.clone(),
        message: "A draft".into(),
        authorship: None,
        changes: Changes::new(vec![Change::write(path.parse().unwrap(), file)]).unwrap(),
        git_commit: None,
    }
}

fn save_draft(world: &mut World, host: usize, id: &ChangeId) {
    let (file, objects) = pack_content(id.as_str().as_bytes(), Mode::File);
    let request = SaveRequest {
        retry_id: RetryId::of(id.as_str()),
        base: Seq::ZERO,
        base_id: None,
        parent: None,
        stack: vec![changeset(id, "new", file)],
        replaces: Vec::new(),
        objects: objects.into_iter().map(Into::into).collect(),
        spares_other_saves: false,
        keeps_mode: Vec::new(),
    };
    let saved = world
        .send(host, |replica, admin, _| async move { replica.save_drafts(&admin, request).await });
    world.wait_for(saved).unwrap();
}

#[test]
fn two_copies_of_a_vote_get_one_verdict_while_the_draft_is_abandoned() -> Outcome {
    let (mut world, [leader, first, second]) = busy_cluster(1, Options::new(3))?;
    world.run_for_ms(3000);
    world.direct_clients_to(&[leader]);
    for host in [first, second] {
        world.delay_threads(host, 40);
    }
    for round in 0..60 {
        let id = ChangeId::new(format!("draft-{round}")).unwrap();
        save_draft(&mut world, leader, &id);
        let update = |world: &World, host, action| {
            let update = DraftUpdate { id: id.clone(), retry_id: RetryId::of("once"), action };
            world.send(host, |replica, admin, _| async move {
                replica.update_draft(&admin, update).await
            })
        };
        let vote =
            || DraftAction::Review(NewReview { vote: Some(Vote::Block), ..Default::default() });
        // The other copy is on a slow replica, or it is applied between the slow copy's reads.
        let other = if round % 2 == 0 { first } else { leader };
        let slow = update(&world, second, vote());
        world.run_for_ms(if other == leader { round } else { 0 });
        let copies = [slow, update(&world, other, vote())];
        world.run_for_ms(if other == leader { 5 } else { round + 20 });
        let abandoned = update(&world, leader, DraftAction::Abandon);
        world.wait_for(abandoned).unwrap();
        let [one, two] = copies.map(|copy| world.wait_for(copy).map(drop));
        assert_eq!(one.is_ok(), two.is_ok(), "round {round}: {one:?} and {two:?}");
    }
    Ok(())
}

#[test]
fn a_block_stops_a_direct_land_that_it_overtakes() -> Outcome {
    let (mut world, [leader, slow, _]) = busy_cluster(1, Options::new(3))?;
    world.run_for_ms(3000);
    world.direct_clients_to(&[leader]);
    let land = |world: &World, host, id: &ChangeId, path: &str, text: &str| {
        let (file, objects) = pack_content(text.as_bytes(), Mode::File);
        let request = LandRequest {
            base: Seq(world.head(leader)),
            stack: vec![changeset(id, path, file)],
            objects: objects.into_iter().map(Into::into).collect(),
            ..Default::default()
        };
        world.send(host, |replica, admin, _| async move { replica.land(&admin, request).await })
    };
    let policy = "owners = ['ada']\napprovals = 0";
    let landed = land(&world, leader, &ChangeId::new("policy").unwrap(), "POLICY", policy);
    world.wait_for(landed).unwrap();
    world.delay_threads(slow, 40);
    let mut winners = BTreeSet::new();
    for round in 0..60 {
        let id = ChangeId::new(format!("draft-{round}")).unwrap();
        save_draft(&mut world, leader, &id);
        world.run_for_ms(300);
        let landed = land(&world, slow, &id, "new", id.as_str());
        world.run_for_ms(round * 5);
        let action =
            DraftAction::Review(NewReview { vote: Some(Vote::Block), ..Default::default() });
        let update = DraftUpdate { id, retry_id: RetryId::of("once"), action };
        let blocked = world.send(leader, |replica, admin, _| async move {
            replica.update_draft(&admin, update).await
        });
        let outcomes = (world.wait_for(landed).is_ok(), world.wait_for(blocked).is_ok());
        assert_ne!(outcomes, (true, true), "round {round}");
        winners.insert(outcomes);
    }
    assert!(winners.contains(&(true, false)) && winners.contains(&(false, true)), "{winners:?}");
    Ok(())
}

#[test]
fn a_small_save_does_not_wait_behind_the_many_saves_of_another_token() -> Outcome {
    let (mut world, [leader, ..]) = busy_cluster::<3>(1, Options::new(3))?;
    world.run_for_ms(3000);
    let upload = |world: &World, name: &str, numbers: Range<u32>| {
        let objects = numbers.flat_map(|n| pack_content(&n.to_be_bytes(), Mode::File).1);
        let (context, objects) = (World::writer(name), objects.map(Into::into).collect());
        world.send(leader, |replica, _, _| async move {
            replica.upload_for_draft(&context, objects).await
        })
    };
    let flood = Vec::from_iter((1..=64).map(|n| upload(&world, "mallory", n * 128..(n + 1) * 128)));
    world.run_for_ms(30);
    let small = upload(&world, "bob", 0..1);
    world.wait_for(small).unwrap();
    let unfinished = flood.into_iter().filter_map(|mut it| it.try_recv().err()).count();
    assert!(unfinished >= 32, "only {unfinished} of the earlier saves were overtaken");
    Ok(())
}
