//! Prewarming keeps to its limits, gives way to jobs, and trusts nothing that it has fetched.

use trunkline_node_cache::{PrewarmEnd, PrewarmLimits, Prewarmed};

use super::*;

async fn prewarm(
    contents: &CachedContents,
    region: &Arc<Region>,
    files: &[FileEntry],
    time: Duration,
) -> Prewarmed {
    let named = |file: &FileEntry| (file.content.to_string().parse().unwrap(), *file);
    let pages = stream::iter(Vec::from_iter(
        files.chunks(7).map(|page| Ok(page.iter().map(named).collect())),
    ));
    contents
        .prewarm(pages.boxed(), region.clone(), PrewarmLimits { bytes: u64::MAX, time }, 0)
        .await
        .unwrap()
}

#[tokio::test]
async fn a_small_cache_keeps_the_most_popular_files() {
    let (_folder, region, contents) = fixture(8 << 20);
    let files = region.add_many(0..200, 100_000);
    let prewarmed = prewarm(&contents, &region, &files, Duration::MAX).await;
    assert_eq!((prewarmed.end, region.take_asked()), (PrewarmEnd::Bytes, 62));
    assert_served(&contents, &files[..62], true).await;
    assert_eq!(region.take_asked(), 0);
}

#[tokio::test]
async fn a_file_that_is_listed_again_is_counted_once() {
    let (_folder, region, contents) = fixture(1 << 30);
    let files = region.add_many(0..10, 995).repeat(3);
    assert_eq!(prewarm(&contents, &region, &files, Duration::MAX).await.held_bytes, 10_000);
}

#[tokio::test]
async fn wrong_bytes_that_were_prewarmed_are_fetched_again() {
    let ((_folder, region, contents), liar) = (fixture(1 << 30), Arc::<Region>::default());
    let files = region.add_many(0..2, 100);
    liar.add_many(0..2, 100);
    let swapped = liar.objects.lock()[&files[0].content.into()].packed.clone();
    liar.objects.lock().get_mut(&files[1].content.into()).unwrap().packed = swapped;
    prewarm(&contents, &liar, &files, Duration::MAX).await;
    assert_served(&contents, &files, true).await;
    assert_eq!(region.take_asked(), 1);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_prewarmed_while_a_job_is_fetching() {
    let (folder, gate) = (TempDir::new().unwrap(), Arc::new(Semaphore::new(0)));
    let slow = Arc::new(Region { gate: Some(gate.clone()), ..Region::default() });
    let (contents, region) = (open(&folder, 1 << 30, &slow), Arc::<Region>::default());
    let (wanted, popular) = (slow.add_many(0..1, 100), region.add_many(1..9, 100));
    let mut job = contents.pin(&wanted).boxed();
    assert!(timeout(Duration::from_secs(1), &mut job).await.is_err());
    let prewarmed = prewarm(&contents, &region, &popular, Duration::from_secs(1)).await;
    assert_eq!((prewarmed.end, region.take_asked()), (PrewarmEnd::Time, 0));

    tokio::time::resume();
    gate.close();
    let (job, prewarmed) = tokio::join!(job, prewarm(&contents, &region, &popular, Duration::MAX));
    assert!(job.is_ok() && prewarmed.end == PrewarmEnd::Complete);
    assert_eq!(region.take_asked(), 8);
}

#[tokio::test(start_paused = true)]
async fn a_few_requests_are_under_way_at_once() {
    let (_folder, _, contents) = fixture(1 << 30);
    let silent = Arc::new(Region { gate: Some(Arc::new(Semaphore::new(0))), ..Region::default() });
    let files = silent.add_many(0..100, 16);
    prewarm(&contents, &silent, &files, Duration::from_secs(1)).await;
    assert_eq!(silent.take_asked(), 6 * 7, "six requests, each for one page");
}
