use trunkline_protocol::{Error, ErrorCode};
use trunkline_store::{FetchReceiver, SingleFlight};

fn flights() -> SingleFlight<u32, usize> {
    SingleFlight::new(|bytes| *bytes)
}

/// How many values wait for a caller. Each has 1 MiB, so the caller must get them one at a time.
async fn take_all(arrivals: &mut FetchReceiver<u32, usize>) -> usize {
    let mut count = 0;
    while let Some(values) = arrivals.next().await {
        assert_eq!(values, Ok(vec![1 << 20]));
        count += 1;
    }
    count
}

#[tokio::test]
async fn a_key_is_claimed_once_and_reaches_all_who_stay() {
    let flights = flights();
    let (mut first, gone) = flights.join(vec![1, 2]);
    let (mut second, mut arrivals) = flights.join(vec![2, 3]);
    assert_eq!(second.keys(), [3]);
    drop(gone);

    second.deliver([(3, 30), (2, 99)]);
    assert_eq!(arrivals.next().await, Some(Ok(vec![30])), "the slow key 2 holds nothing up");
    first.deliver([(1, 10), (2, 20)]);
    assert_eq!(arrivals.next().await, Some(Ok(vec![20])));
    assert_eq!(arrivals.next().await, None);
    assert_eq!(flights.count(), 0);
}

#[tokio::test]
async fn a_failure_reaches_only_those_who_wait_for_that_key() {
    let flights = flights();
    let (mut claim, mut wants_all) = flights.join(vec![1, 2, 3]);
    let (_, mut wants_two) = flights.join(vec![2]);
    let (_, mut wants_three) = flights.join(vec![3]);

    claim.split_off([1]).fail(&Error::not_found("no 1"));
    claim.deliver([(2, 20)]);
    assert_eq!(wants_two.next().await, Some(Ok(vec![20])));
    assert_eq!(wants_two.next().await, None);
    assert_eq!(wants_all.next().await, Some(Ok(vec![20])));
    assert_eq!(wants_all.next().await, Some(Err(Error::not_found("no 1"))));

    drop(claim);
    assert_eq!(wants_three.next().await.unwrap().unwrap_err().code, ErrorCode::Unavailable);
    assert_eq!(flights.join(vec![3]).0.keys(), [3], "a failure is not remembered");
}

#[tokio::test]
async fn an_asker_that_falls_behind_holds_bounded_memory() {
    let (mut claim, mut arrivals) = flights().join((0..100).collect());
    claim.deliver((0..100).map(|key| (key, 1 << 20)));
    assert_eq!(take_all(&mut arrivals).await, 32);
    assert_eq!(arrivals.into_skipped(), Vec::from_iter(32..100));
}

#[tokio::test]
async fn many_stalled_callers_hold_bounded_memory_together() {
    let flights = flights();
    let stall = |caller: u32| {
        let keys = 32 * caller..32 * (caller + 1);
        let (mut claim, arrivals) = flights.join(keys.clone().collect());
        claim.deliver(keys.map(|key| (key, 1 << 20)));
        arrivals
    };
    let mut held_mib = 0;
    for mut arrivals in Vec::from_iter((0..100).map(stall)) {
        let taken = take_all(&mut arrivals).await;
        assert_eq!(taken + arrivals.into_skipped().len(), 32);
        held_mib += taken;
    }
    assert!(held_mib <= 128 + 100, "{held_mib} MiB");
    assert_eq!(take_all(&mut stall(0)).await, 32, "the room has come back");
}
