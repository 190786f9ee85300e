//! Backup jobs are upgraded last, and continue the places that the older program wrote.

use rustix::process::Signal;

use super::version::Version;
use crate::backups::destroy_and_restore;
use crate::review::Person;

#[test]
fn an_old_job_is_told_to_upgrade_and_a_new_job_continues_its_backup() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0");
    let admin = Person::admin(&cluster);
    Person::named(&cluster, "olga").vote("fix", &admin.save("fix", &[("a", "1")]), "approve");
    old.shell(&cluster, "trunkline token revoke --no-wait olga");
    admin.submit("fix").ok();
    old.shell(&cluster, "trunkline backup safe; cp -r safe before");
    let is_refused = |job: &Version, node: &str, advice: &str| {
        let url = cluster.node(node).url;
        let said = job.shell(&cluster, &format!("! trunkline backup safe --url {url} 2>&1"));
        assert!(said.contains(advice), "{said}");
    };
    is_refused(&new, "replica-1", "upgrade trunkline on the server");
    for node in ["replica-1", "cache-1"] {
        is_refused(&new, "cache-1", "upgrade trunkline on the server");
        cluster.stop(node, Signal::TERM);
        new.start_node(&cluster, node);
        is_refused(&old, "cache-1", "upgrade trunkline on the machine that runs `backup`");
    }
    cluster.shell("diff -r before safe; trunkline backup safe").ok();
    assert!(old.shell(&cluster, "! trunkline restore safe --dir new 2>&1").contains("upgrade"));

    let landed = Person::admin(&cluster).draft("fix");
    ["before", "safe"].into_iter().fold(cluster, |cluster, place| {
        let cluster = destroy_and_restore(cluster, place);
        assert_eq!(Person::admin(&cluster).draft("fix"), landed);
        assert!(!cluster.run("audit").ok().contains("audit_gap"));
        assert!(cluster.run("backup before").to_string().contains("--take-over"));
        cluster
    });
}
