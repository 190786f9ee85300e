//! The policies in force, and the check that a land was judged by them.
//!
//! Applying the log never parses a policy. The proposing replica judges a land by the policies that
//! it holds, and names their [version](crate::StateInfo::policy_version) in the entry's header. If a
//! policy that concerns the land has changed since that version, the entry is refused, and the
//! proposer judges again. An entry that names no version counts as judged when no policy existed.
//!
//! A changeset that writes or deletes `POLICY` files carries their texts in its header. So no land
//! waits for the blob store or for derived trees, and replaying the history restores the policies.

use std::collections::HashSet;
use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{Extensions, Header, RepoPath, codec};

use crate::history::changes_in_page;
use crate::limits::{POLICY_CHANGES_KEPT, POLICY_FOLDERS_COMPARED_MAX};
use crate::tables::{damaged, decode, read};
use crate::transaction::Transaction;
use crate::{KeyRange, PolicyEdit, PreparedLand, Table, Tables};

const POLICY_PREFIX: &[u8] = b"policy/";

#[derive(Encode, Decode)]
struct EditList(#[n(0)] Vec<PolicyEdit>);

/// The folders whose policies one version changed, and the [writer](PolicyEdit::writer) of those.
#[derive(Encode, Decode)]
struct ChangedFolders(#[n(0)] Vec<RepoPath>, #[n(1)] Option<String>);

impl PolicyEdit {
    /// The bytes of the header's field [`Extensions::POLICY_EDITS`].
    pub fn encode_all(edits: Vec<PolicyEdit>) -> Vec<u8> {
        codec::encode(&EditList(edits))
    }

    /// The edits that a changeset with this header has put in force.
    pub fn all_in(header: &Header) -> io::Result<Vec<PolicyEdit>> {
        let Some(bytes) = header.extensions.get(Extensions::POLICY_EDITS) else {
            return Ok(Vec::new());
        };
        decode(bytes).map(|EditList(edits)| edits)
    }
}

/// The edits that put each of the current policies in force.
pub fn policies_in_force(tables: &dyn Tables) -> io::Result<Vec<PolicyEdit>> {
    let rows = tables.scan(Table::Metadata, &KeyRange::prefix(POLICY_PREFIX));
    rows.map(|row| decode(&row?.1)).collect()
}

/// Only the newest changes are kept, so a later version reuses the key.
fn change_key(version: u64) -> Vec<u8> {
    [&b"policy change/"[..], &(version % POLICY_CHANGES_KEPT).to_be_bytes()].concat()
}

/// Puts the policies of an accepted changeset in force.
pub(crate) fn enact(state: &mut Transaction<'_>, header: &Header) -> io::Result<()> {
    let edits = PolicyEdit::all_in(header)?;
    if edits.is_empty() {
        return Ok(());
    }
    for edit in &edits {
        let key = [POLICY_PREFIX, blake3::hash(edit.folder.as_bytes()).as_bytes()].concat();
        match edit.text {
            Some(_) => state.put(Table::Metadata, &key, edit),
            None => state.set(Table::Metadata, &key, None),
        }
    }
    let version = state.info.policy_version.unwrap_or(0) + 1;
    state.info.policy_version = Some(version);
    let folders = edits.iter().map(|edit| edit.folder.clone()).collect();
    state.put(
        Table::Metadata,
        &change_key(version),
        &ChangedFolders(folders, edits[0].writer.clone()),
    );
    state.policy_edits.extend(edits);
    Ok(())
}

/// Whether the policies of the version `judged` say the same about a land as the current ones.
///
/// A change of policy elsewhere in the tree does not count, so a team that keeps editing its own
/// policy cannot hold up other teams' lands.
pub(crate) fn judgement_holds(
    state: &Transaction<'_>,
    land: &PreparedLand,
    judged: Option<u64>,
) -> io::Result<bool> {
    if judged == state.info.policy_version {
        return Ok(true);
    }
    // The first policy of any folder makes a land on a branch need a release owner.
    if land.base.is_on_branch() {
        return Ok(false);
    }
    // An entry that names no version may come from a proposer that does not know of policies.
    let (Some(judged), Some(current)) = (judged, state.info.policy_version) else {
        return Ok(false);
    };
    if current.checked_sub(judged).is_none_or(|behind| behind > POLICY_CHANGES_KEPT) {
        return Ok(false);
    }
    let (mut changed, mut writers) = (Vec::new(), HashSet::new());
    for version in judged + 1..=current {
        let row = read(state, Table::Metadata, &change_key(version))?;
        let ChangedFolders(folders, writer) =
            row.ok_or_else(|| damaged("a change of policy is lost"))?;
        changed.extend(folders);
        writers.extend(writer);
        if changed.len() > POLICY_FOLDERS_COMPARED_MAX {
            return Ok(false);
        }
    }
    Ok(!concerns(&changed, &writers, land)?)
}

/// Whether any of the folders is above a path of the land, or beneath one of its `POLICY` files.
/// Or whether the land adds to the share of one of the `writers`, which has changed since it was judged.
fn concerns(
    changed: &[RepoPath],
    writers: &HashSet<String>,
    land: &PreparedLand,
) -> io::Result<bool> {
    let mut changed = Vec::from_iter(changed);
    changed.sort();
    let has_any_under = |folder: &RepoPath| {
        let first = changed.get(changed.partition_point(|it| *it < folder));
        first.is_some_and(|it| folder.covers(it))
    };
    let folders = HashSet::<&[u8]>::from_iter(changed.iter().map(|folder| folder.as_bytes()));
    // The root's policy defines the groups, and is above everything.
    if folders.contains(&b""[..]) {
        return Ok(true);
    }
    for changeset in &land.stack {
        let is_concerned = |edit: &PolicyEdit| {
            has_any_under(&edit.folder)
                || edit.writer.as_ref().is_some_and(|it| writers.contains(it))
        };
        if PolicyEdit::all_in(&changeset.header)?.iter().any(is_concerned) {
            return Ok(true);
        }
        for page in &changeset.pages {
            let mut previous: &[u8] = b"";
            for change in changes_in_page(page)? {
                let path = change.path;
                let shared = path.iter().zip(previous).take_while(|(new, old)| new == old).count();
                if (shared..path.len())
                    .any(|end| path[end] == b'/' && folders.contains(&path[..end]))
                {
                    return Ok(true);
                }
                previous = path;
            }
        }
    }
    Ok(false)
}
