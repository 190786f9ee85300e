//! Land a change, and have CI read it through both cache tiers.

use crate::harness::Cluster;

#[test]
fn a_land_is_checked_out_at_once_in_every_region() {
    let cluster = Cluster::with("--tls --regions 2");
    cluster.land("Start", &[("app/main.rs", "old"), ("app/lib/a.rs", "a"), ("other/b.rs", "b")]);
    for (region, urls) in cluster.manifest().regions.iter().enumerate() {
        let text = format!("new in {region}");
        let seq = cluster.land("Edit", &[("app/main.rs", &text)]);
        let machine = format!("--url {} --cache-dir cache{region}", urls.join(","));
        let done = cluster.run(&format!("checkout job{region} app/ --json {machine}")).json();
        assert_eq!((&done["seq"], &done["files"]), (&seq.into(), &2.into()));
        assert_eq!(cluster.read(&format!("job{region}/app/main.rs")), text);
        assert_eq!(cluster.read(&format!("job{region}/app/lib/a.rs")), "a");
        assert!(!cluster.path(&format!("job{region}/other")).exists());
        cluster.run(&format!("release job{region} {machine}")).ok();
    }
}

#[test]
fn a_checkout_holds_what_cat_prints() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("a", "one")]);
    cluster.run("checkout work").ok();
    assert_eq!(cluster.run_in("work", "cat a --at 1").ok(), cluster.read("work/a"));
}
