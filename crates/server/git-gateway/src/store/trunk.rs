//! The rows that only the trunk's store has, for [the Git index](crate::index).

use std::collections::HashSet;
use std::ops::Bound::Included;

use minicbor::{Decode, Encode};
use trunkline_git_format::tree::EntryKind;
use trunkline_git_format::{Collision, GitId};
use trunkline_model::{FileEntry, Mode, Seq, codec};
use trunkline_protocol::{Error, Result};

use super::{Batch, BranchProgress, CommitRecord, RepositoryKey, Row, Store, TABLE};
use crate::index::IndexedTips;
use crate::line::{height, is_on_main};

impl Store {
    pub(super) fn put(&self, key: Vec<u8>, value: &impl Encode<()>) -> Result<()> {
        let mut batch = Batch::default();
        batch.put(key, value);
        self.write(batch)
    }

    /// The values from the key `first` up to the last key that starts with `last`.
    pub(super) fn values<T: for<'a> Decode<'a, ()>>(
        &self,
        first: Vec<u8>,
        mut last: Vec<u8>,
    ) -> Result<impl DoubleEndedIterator<Item = Result<T>>> {
        last.extend([0xff; 16]);
        Ok(self.database()?.scan(TABLE, (Included(&first), Included(&last))).map(|row| {
            let (_, value) = row.map_err(|cause| self.discard(cause))?;
            codec::decode(&value).map_err(|cause| self.discard(cause))
        }))
    }

    pub(crate) fn indexed_tips(&self) -> Result<Option<IndexedTips>> {
        self.get(&Row::IndexedTips.key(b"", b""))
    }

    pub(crate) fn put_indexed_tips(&self, tips: &IndexedTips) -> Result<()> {
        self.put(Row::IndexedTips.key(b"", b""), tips)
    }

    /// The newest position of `main`, and of each branch that has a commit of its own.
    pub(crate) fn tip_positions(&self, repository: RepositoryKey) -> Result<Vec<u64>> {
        let mut tips = Vec::from_iter(self.get(&Row::Tip.key(&repository, b""))?);
        let prefix = Row::BranchProgress.key(&repository, b"");
        for branch in self.values::<BranchProgress>(prefix.clone(), prefix)? {
            tips.extend(Some(branch?.tip).filter(|tip| !is_on_main(*tip)));
        }
        Ok(tips)
    }

    pub(crate) fn put_fingerprints(&self, position: u64, seq: Seq, objects: &[u64]) -> Result<()> {
        self.put(Row::Fingerprints.key(&position.to_be_bytes(), &seq.0.to_be_bytes()), &objects)
    }

    /// The objects that a commit brought. This gateway must have derived that commit itself.
    pub(crate) fn fingerprints(&self, position: u64) -> Result<Vec<u64>> {
        let prefix = Row::Fingerprints.key(&position.to_be_bytes(), b"");
        let lands: Result<Vec<Vec<u64>>> = self.values(prefix.clone(), prefix)?.collect();
        self.required(Some(lands?.concat()).filter(|objects| !objects.is_empty()))
    }

    pub(crate) fn put_base_tree(&self, commit: &CommitRecord) -> Result<()> {
        let [height, position] = [height(commit.position), commit.position].map(u64::to_be_bytes);
        self.put(Row::BaseTree.key(&height, &position), &(commit.position, commit.seq, commit.tree))
    }

    /// The land and the tree from which this commit's tree is likely to differ least.
    pub(crate) fn nearest_base_tree(&self, commit: &CommitRecord) -> Result<Option<(Seq, GitId)>> {
        let own_height = height(commit.position);
        let key = |height: u64| Row::BaseTree.key(&height.to_be_bytes(), b"");
        let before = self.values(key(0), key(own_height))?.next_back().transpose()?;
        let after = self.values(key(own_height), key(u64::MAX))?.next().transpose()?;
        let distance = |(position, ..): &(u64, Seq, GitId)| height(*position).abs_diff(own_height);
        Ok(before.into_iter().chain(after).min_by_key(distance).map(|(_, seq, tree)| (seq, tree)))
    }

    pub(crate) fn has_tree(&self, id: GitId) -> Result<bool> {
        Ok(self.get_bytes(&Row::Tree.key(&id.0, b""))?.is_some())
    }

    /// Whether the store has a tree or a blob with this id.
    pub(crate) fn has_object(&self, id: GitId) -> Result<bool> {
        Ok(self.has_tree(id)? || self.find_blob(id)?.is_some())
    }

    /// Those of the files that neither store has hashed. This store gets the ids of all the others.
    pub(crate) fn unhashed(&self, files: HashSet<FileEntry>) -> Result<Vec<FileEntry>> {
        let (sibling, mut batch, mut unhashed) = (self.sibling(), Batch::default(), Vec::new());
        for file in files {
            if self.find_content(file)?.is_some() {
                continue;
            }
            let known = sibling.as_ref().map(|sibling| sibling.find_content(file)).transpose()?;
            match sibling.as_ref().zip(known.flatten()) {
                Some((sibling, Some(id))) if file.mode != Mode::Gitlink => {
                    sibling.copy_blob(id, &mut batch)?
                }
                Some((_, id)) => batch.put_content(file, id),
                None => unhashed.push(file),
            }
        }
        self.write(batch).map(|()| unhashed)
    }

    fn copy_blob(&self, id: GitId, batch: &mut Batch) -> Result<()> {
        match self.find_blob(id)? {
            Some(file) => batch.put_blob(file, Ok(id)),
            None => batch.put_blob(
                self.required(self.find_crafted_blob(id)?)?,
                Err(Collision { safe_id: id }),
            ),
        }
        Ok(())
    }

    /// Copies a tree and all beneath it, and the innermost trees first.
    pub(crate) fn copy_tree(&self, source: &Store, root: GitId) -> Result<()> {
        let mut pending = vec![(root, false)];
        while let Some((id, has_subtrees)) = pending.pop() {
            if self.restart.is_cancelled() {
                return Err(Error::unavailable("this gateway is stopping; try again"));
            }
            if self.has_tree(id)? {
                continue;
            }
            let (tree, mut batch) = (source.tree(Some(id))?, Batch::default());
            if !has_subtrees {
                pending.push((id, true));
                let folders = tree.entries().filter(|entry| entry.is_folder());
                pending.extend(folders.map(|folder| (folder.id, false)));
                continue;
            }
            for entry in tree.entries() {
                if !matches!(entry.kind, EntryKind::Folder | EntryKind::File(Mode::Gitlink)) {
                    source.copy_blob(entry.id, &mut batch)?;
                }
            }
            self.write(batch)?;
            self.put_tree(id, tree.bytes().clone())?;
        }
        Ok(())
    }
}
