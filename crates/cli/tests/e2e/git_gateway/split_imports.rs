//! An imported commit that took several lands.

use trunkline_client::{Client, Config};
use trunkline_model::{Change, ChangeId, Changes, Mode, Seq, Timestamp, pack_content};
use trunkline_protocol::{Authorship, LandRequest, NewChangeset};

use super::{expect_refusal, small_cluster};
use crate::harness::Cluster;

const TEXT: &[u8] = b"text";

/// A change for [`import`].
fn write(path: &str, source: Option<&str>) -> Change {
    let change = Change::write(path.parse().unwrap(), pack_content(TEXT, Mode::File).0);
    Change { copied_from: source.map(|source| source.parse().unwrap()), ..change }
}

/// Lands as an importer does, which can name sources and use any change id. The id is also the message.
fn import(cluster: &Cluster, id: &str, changes: Vec<Change>) {
    let changeset = NewChangeset {
        change_id: ChangeId::new(id).unwrap(),
        message: id.into(),
        authorship: Some(Authorship {
            author: "Ada".into(),
            time: Timestamp(1),
            merged_commits: None,
        }),
        changes: Changes::new(changes).unwrap(),
        git_commit: None,
    };
    let base = Seq(cluster.run("head --json").json()["seq"].as_u64().unwrap());
    let objects = pack_content(TEXT, Mode::File).1.into_iter().map(Into::into).collect();
    let request = LandRequest { base, stack: vec![changeset], objects, ..LandRequest::default() };
    let config = Config::new(&cluster.node("cache-1").url, &cluster.manifest().token);
    let land = async { Client::new(config)?.land(request).await };
    tokio::runtime::Runtime::new().unwrap().block_on(land).unwrap();
}

#[test]
fn a_part_of_a_split_import_is_never_served_as_the_commit_before_it() {
    let cluster = small_cluster();
    cluster.land("Start", &[("old/a", "1")]);
    let id = format!("git:{}", "a".repeat(40));
    import(&cluster, &format!("{id}:1"), vec![write("new/a", Some("old/a"))]);
    import(&cluster, &id, vec![trunkline_model::Change::delete("old/a".parse().unwrap())]);
    cluster.shell("trunkline tag create part --at 2; git init -q job").ok();
    let fetch = |source: &str| cluster.shell(&format!("git -C job fetch $GIT/{source}"));
    expect_refusal(fetch("trunk.git refs/lands/2"), "only a part");
    expect_refusal(fetch("trunk.git part"), "couldn't find");
    expect_refusal(cluster.run("branch create old --at 2"), "only a part");
    fetch("trunk.git refs/lands/3").ok();
    fetch("trunk.git:/.git refs/lands/2 part").ok();
    assert!(cluster.run("log new").ok().contains("Start"));
    let shown = |name: &str| cluster.run(&format!("show -p {name}")).ok().contains("new/a");
    assert_eq!([&id[4..], "3"].map(shown), [true, false]);
}
