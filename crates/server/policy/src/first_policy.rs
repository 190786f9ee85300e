//! Keeps the trunk's first policy for an administrator.
//!
//! No policy governs that file, so anybody could otherwise make themselves the owner of everything.

use trunkline_model::ChangeId;
use trunkline_protocol::{Need, NeedKind};

use crate::{Exemptions, Policies, TouchedFile, paths_need};

impl Policies {
    /// What a change to the trunk needs if it writes a `POLICY` file while no policy is in force.
    pub fn first_policy_need(
        &self,
        id: &ChangeId,
        files: &[TouchedFile],
        exemptions: Exemptions,
    ) -> Option<Need> {
        if !self.is_empty() || exemptions.policy_files {
            return None;
        }
        let written = files.iter().filter(|file| file.size.is_some()).map(|file| &file.path);
        let paths = Vec::from_iter(written.filter(|path| path.is_policy_file()));
        let what = "an administrator to land it, or to approve and submit its draft, because the \
                    trunk has no policy yet";
        (!paths.is_empty()).then(|| paths_need(NeedKind::Approval, id, paths.into_iter(), what))
    }
}
