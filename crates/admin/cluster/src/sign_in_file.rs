//! The `[sign_in]` table of a TOML file.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;
use trunkline_sign_in::SignInConfig;

use crate::files::read_toml_checking;

#[derive(Deserialize)]
struct SignInFile {
    sign_in: SignInConfig,
}

/// The checked `[sign_in]` table of a file, with an absolute path to the client's secret.
pub fn read_sign_in(path: &Path) -> Result<SignInConfig> {
    let SignInFile { mut sign_in } = read_toml_checking(path, "sign_in.")?;
    let checked = sign_in.check().map_err(anyhow::Error::msg);
    checked.with_context(|| format!("cannot use {}", path.display()))?;
    resolve_secret_path(&mut sign_in, path).map(|()| sign_in)
}

/// Makes the secret's path absolute, starting from the folder of the file `named_in`.
pub(crate) fn resolve_secret_path(sign_in: &mut SignInConfig, named_in: &Path) -> Result<()> {
    if let Some(path) = &mut sign_in.client_secret_file {
        *path = std::path::absolute(named_in.with_file_name(&path))?;
    }
    Ok(())
}
