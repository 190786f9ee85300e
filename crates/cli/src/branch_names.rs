//! Finds the name of the branch that a number is on, for a command's output.

use std::fs;

use trunkline_model::{RefName, Revision, Seq};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::named_revision::NamedRevision;

impl Context {
    /// The name of the branch that a number is on, or `None` for the trunk.
    ///
    /// A name never changes, so this machine remembers it, and `status` works without the cluster. Each
    /// name is the target of a symlink, which cannot be left half written.
    pub fn branch_of(&self, seq: Seq) -> Result<Option<RefName>> {
        let Some(branch) = seq.branch() else { return Ok(None) };
        let (client, folder) = (self.client()?, self.settings()?.cache_dir.join("branches"));
        let link = folder.join(format!("{}-{}", client.trunk(), branch.0));
        let known = fs::read_link(&link).ok().and_then(|name| name.to_str()?.parse().ok());
        if known.is_some() {
            return Ok(known);
        }
        let found = self.block_on(client.branch_of(seq))?;
        if let Some(name) = &found {
            // If this fails, the next command asks the cluster again.
            let _ = fs::create_dir_all(folder)
                .and_then(|()| std::os::unix::fs::symlink(name.as_str(), link));
        }
        Ok(found)
    }

    /// Fails if moving a working copy from `base` to `to` would change where its commits land.
    pub fn refuse_change_of_branch(&self, base: Seq, to: Seq) -> Result {
        if base.branch() == to.branch() {
            return Ok(());
        }
        let (own, other) = (self.branch_of(base)?, self.branch_of(to)?);
        let at = other.as_ref().map_or(String::new(), |name| format!(" --at {name}"));
        let [own, other] =
            [&own, &other].map(|name| name.as_ref().map_or("the trunk", RefName::as_str));
        let message = format!("this is a working copy of {own}, and cannot move to {other}");
        Err(CommandError::failed(message)
            .hint(format!("make another with `trunkline checkout DIR{at}`")))
    }

    /// A revision in the form in which commands show it.
    pub fn named(&self, revision: impl Into<Revision>) -> Result<NamedRevision> {
        let revision = revision.into();
        Ok(NamedRevision::new(revision, self.branch_of(revision.trunk_seq())?.as_ref()))
    }
}
