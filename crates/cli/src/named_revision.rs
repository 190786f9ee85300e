//! A revision as commands show it.

use serde_json::{Value, json};
use trunkline_model::{RefName, Revision, Seq};

/// A revision with the name of its branch. It is shown as `trunk 41` or as `release/1.56@2`.
pub struct NamedRevision {
    revision: Revision,
    /// The number at or over which the revision lies.
    seq: Seq,
    branch: Option<RefName>,
}

impl NamedRevision {
    /// `branch` counts only if the revision is on a branch.
    pub fn new(revision: impl Into<Revision>, branch: Option<&RefName>) -> Self {
        let revision = revision.into();
        NamedRevision {
            revision,
            seq: revision.trunk_seq(),
            branch: branch.filter(|_| revision.trunk_seq().is_on_branch()).cloned(),
        }
    }

    /// The same layer over this number. A candidate's name does not tell its base.
    #[must_use]
    pub fn over(self, seq: Seq) -> Self {
        NamedRevision { revision: Revision::with_layer(seq, self.revision.layer()), seq, ..self }
    }

    /// The revision as `--at` takes it.
    pub fn text(&self) -> String {
        self.revision.text_on(self.branch.as_ref())
    }

    /// Adds `seq`, `branch` if the number is on one, and `revision` if a draft lies over the number.
    pub fn add_to(&self, mut body: Value) -> Value {
        body["seq"] = json!(self.seq);
        self.add_names_to(body)
    }

    /// Like [`Self::add_to`], for a body that has the number already.
    pub fn add_names_to(&self, mut body: Value) -> Value {
        if let Some(branch) = &self.branch {
            body["branch"] = json!(branch);
        }
        if self.revision.layer().is_some() {
            body["revision"] = self.text().into();
        }
        body
    }
}

impl std::fmt::Display for NamedRevision {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let kind = if let Revision::Candidate(_) = self.revision { "candidate " } else { "trunk " };
        write!(f, "{}{}", self.branch.as_ref().map_or(kind, RefName::as_str), self.revision)
    }
}
