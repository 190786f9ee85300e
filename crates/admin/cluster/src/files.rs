//! Reading, replacing and removing the small files of a cluster's folder.

use std::fs::{self};
use std::io::{self};
use std::path::Path;

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;

/// Reads a file, and refuses unknown settings. Errors name the file and the setting or line.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_toml_checking(path, "")
}

/// Like [`read_toml`], but refuses only the unknown settings whose names begin with `prefix`.
pub fn read_toml_checking<T: DeserializeOwned>(path: &Path, prefix: &str) -> Result<T> {
    let (value, unknown) = parse_toml(path)?;
    match unknown.iter().find(|name| name.starts_with(prefix)) {
        None => Ok(value),
        Some(name) => bail!(
            "cannot use {}: the setting `{name}` is unknown; correct its name, or upgrade trunkline",
            path.display()
        ),
    }
}

/// Reads a node's configuration. An unknown setting is only a warning, because a newer `init` may
/// have written the file, and the node must still start before it is upgraded.
pub fn read_node_config<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let (config, unknown) = parse_toml(path)?;
    for setting in unknown {
        tracing::warn!(setting, "ignoring a setting that is misspelled or from a newer version");
    }
    Ok(config)
}

/// Returns the file's value, and the dotted names of the settings that `T` does not have.
fn parse_toml<T: DeserializeOwned>(path: &Path) -> Result<(T, Vec<String>)> {
    let parse = || {
        let (text, mut unknown) = (fs::read_to_string(path)?, Vec::new());
        let value = serde_ignored::deserialize(toml::Deserializer::parse(&text)?, |name| {
            // An optional table shows as `?` in the name.
            unknown.push(name.to_string().replace("?.", ""));
        })?;
        anyhow::Ok((value, unknown))
    };
    parse().with_context(|| format!("cannot use {}", path.display()))
}

/// Replaces a file atomically and durably. Only its owner can read it, as most hold secrets.
pub fn replace_file(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let write = || {
        let folder = path.parent().unwrap_or(path);
        fs::create_dir_all(folder)?;
        let temporary = tempfile::NamedTempFile::new_in(folder)?;
        trunkline_durable::replace(path, temporary.path(), content.as_ref())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Treats it as a success if the file to remove or move does not exist.
pub fn ignore_not_found(outcome: io::Result<()>) -> io::Result<()> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
