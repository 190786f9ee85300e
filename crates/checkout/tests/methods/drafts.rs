//! An overlay is put together before its contents have arrived, by a plan that may not come true.

use std::path::Path;
use std::time::Duration;

use trunkline_checkout::Method;
use trunkline_model::ObjectId;

use crate::awkward_tree;
use crate::fixture::{Machine, read_tree};

/// Overlayfs makes this folder when it is mounted, in sight or not.
async fn until_drafted(root: &Path) {
    while !root.join(".trunkline/layers/work/work").exists() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Another caller's fetch is under way, and the job joins it. That fetch then fails; or it succeeds,
/// but had only guessed the sizes, so that the files lie elsewhere than was planned.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_gets_its_tree_however_the_fetch_that_it_joined_ends() {
    if Machine::new(0).methods().await == [Method::Plain] {
        return;
    }
    let tree = awkward_tree();
    for (method, ends_well) in
        [(Method::Overlay, false), (Method::Overlay, true), (Method::Volatile, false)]
    {
        let machine = Machine::new(1 << 30);
        let ((other, succeeds), root) = (machine.slow_contents(), machine.path("job"));
        let files = machine.list(&tree);
        let ids: Vec<ObjectId> = files.iter().map(|(_, file)| file.content.into()).collect();
        let end_the_fetch = async {
            until_drafted(&root).await;
            assert!(!root.join("sizes").exists(), "a draft is out of sight");
            succeeds.set(ends_well).unwrap();
        };
        let checkout = machine.checkout(&root, &tree, method);
        let (fetched, used, ()) =
            tokio::join!(biased; other.objects(&ids), checkout, end_the_fetch);
        assert_eq!((fetched.is_ok(), used.unwrap()), (ends_well, method));
        assert!(read_tree(&root) == tree, "{method:?}, {ends_well}");

        machine.checkout(&machine.path("later"), &tree, method).await.unwrap();
        assert!(read_tree(&machine.path("later")) == tree, "it shares no image of the first draft");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draft_whose_fetch_fails_leaves_nothing() {
    let (mut machine, tree) = (Machine::new(1 << 30), awkward_tree());
    if machine.methods().await == [Method::Plain] {
        return;
    }
    let ((failing, succeeds), root) = (machine.slow_contents(), machine.path("job"));
    let working = std::mem::replace(&mut machine.contents, failing);
    let end_the_fetch = async {
        until_drafted(&root).await;
        succeeds.set(false).unwrap();
    };
    let (failed, ()) = tokio::join!(machine.checkout(&root, &tree, Method::Overlay), end_the_fetch);
    assert!(failed.is_err() && !root.exists());

    machine.contents = working;
    machine.checkout(&root, &tree, Method::Overlay).await.unwrap();
    assert!(read_tree(&root) == tree);
}
