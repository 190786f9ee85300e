//! The record of the trunks that a cluster folder has given up, after losses of data.
//!
//! Writing the record is the one step that decides a loss. Whoever writes the folder next replaces
//! every key and token of a trunk that the record names, so an interruption leaves nothing half done.

use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use trunkline_model::TrunkId;

use crate::files::{read_toml, replace_file};

const FILE: &str = "succession.toml";

/// It is empty until a loss of data is accepted.
#[derive(Default, Serialize, Deserialize)]
pub struct Succession {
    /// Oldest first.
    pub earlier_trunks: Vec<TrunkId>,
    /// The replica whose disk founds the present trunk.
    pub survivor: Option<String>,
}

impl Succession {
    pub fn read(keys_folder: &Path) -> Result<Self> {
        let file = keys_folder.join(FILE);
        if file.try_exists()? { read_toml(&file) } else { Ok(Succession::default()) }
    }

    pub fn write(&self, keys_folder: &Path) -> Result<()> {
        replace_file(&keys_folder.join(FILE), toml::to_string(self)?)
    }

    /// Whether this token is for a trunk that has been given up.
    pub fn has_outdated(&self, token: &str) -> bool {
        trunkline_auth::claimed_trunk(token.trim())
            .is_ok_and(|trunk| self.earlier_trunks.contains(&trunk))
    }
}
