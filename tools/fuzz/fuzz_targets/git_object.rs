//! Whatever a land or a tag carries, what is derived from it is sound. Any tree can be compared.

#![no_main]

use trunkline_git_format::GitId;
use trunkline_git_format::commit::{GitCommit, MissingParents, derive};
use trunkline_git_format::tag::{self, GitTag};
use trunkline_git_format::tree::GitTree;
use trunkline_model::{ChangeId, Extensions, Header, Seq, Tag, Timestamp};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let text = String::from_utf8_lossy(data);
    let (author, message) = text.split_once("\n\n").unwrap_or((&text, ""));
    let mut header = Header {
        change_id: ChangeId::new("id").unwrap(),
        author: author.into(),
        landed_by: "ada".into(),
        time: Timestamp(1),
        message: message.into(),
        extensions: Extensions::default(),
    };
    header.extensions.insert(Extensions::GIT_COMMIT, data.to_vec());
    let (tree, parent) = (GitId([0x11; 20]), GitId([0x22; 20]));
    let derived = derive(&header, tree, Some(parent), MissingParents::Allowed);
    let commit = GitCommit::parse(&derived.bytes).unwrap();
    assert_eq!((commit.tree, commit.parents, derived.is_boundary), (tree, vec![parent], false));

    let tag = Tag {
        name: "v1".parse().unwrap(),
        at: Seq(1),
        branch: None,
        message: GitTag::parse(data).map_or(message.into(), |tag| tag.message().into()),
        created_by: author.into(),
        time: Timestamp(1),
        git_tag: Some(data.to_vec()),
    };
    if let Some(derived) = tag::derive(&tag, parent) {
        assert_eq!(GitTag::parse(&derived).unwrap().commit, parent);
    }

    if let Ok(tree) = GitTree::parse(data.to_vec().into()) {
        let _ = tree.check();
        assert_eq!(tree.changes_from(&GitTree::default()).count(), tree.entries().count());
    }
});
