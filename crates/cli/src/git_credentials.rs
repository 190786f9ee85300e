//! Hands a token to Git through a credential helper, so that no URL needs to hold it.
//!
//! The helper is set for a URL whose path names the token, so a clone never pushes with another clone's
//! token. A user name in the URL cannot do that: with libcurl 8.23, Git forgets it before it asks a helper.

use std::path::Path;
use std::time::Duration;
use std::{env, fs, thread};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use trunkline_protocol::HistoryName;

use crate::error::{CommandError, Result};
use crate::git::run_git;
use crate::settings::git_credentials_file;
use crate::ui::Ui;

/// Git fails at once if another program is writing its settings, as a job that starts beside this
/// one may do.
const SETTINGS_ATTEMPTS_MAX: usize = 20;
const SETTINGS_RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A token's name at a gateway.
pub struct GitAccount<'a> {
    pub gateway: &'a str,
    pub history: HistoryName,
    pub name: &'a str,
}

impl GitAccount<'_> {
    /// What comes before `/trunk.git`. A gateway ignores the part after the history's name.
    pub fn url(&self) -> String {
        // Git decodes a path before it compares it, and a name may have a slash.
        let name = self.encoded_name().replace('%', "_");
        format!("{}{}{}-{name}", self.gateway, HistoryName::PATH_PREFIX, self.history)
    }

    /// The URL under which the token is saved.
    fn url_with_user(&self) -> String {
        self.gateway.replacen("://", &format!("://{}.{}@", self.history, self.encoded_name()), 1)
    }

    fn encoded_name(&self) -> String {
        percent_encode(self.name.as_bytes(), NON_ALPHANUMERIC).to_string()
    }
}

/// Makes Git send `token` for this account.
pub fn save(ui: &Ui, account: &GitAccount<'_>, token: &str) -> Result {
    let file = std::path::absolute(git_credentials_file())?;
    let folder = file.parent().expect("the file is in a folder");
    fs::create_dir_all(folder).map_err(|cause| {
        CommandError::failed(format!("cannot create {}: {cause}", folder.display()))
    })?;
    let file = file.to_string_lossy();
    // Git gives this file the mode 600.
    run_git(
        &["credential-store", "--file", &file, "store"],
        &format!("url={}\npassword={token}\n", account.url_with_user()),
    )?;

    // Without TLS, this program must first check who has the gateway's port.
    let helper = match account.gateway.starts_with("http://") {
        true => own_helper("--saved ", &file, account)?,
        false => format!("store --file {}", quoted(&file)),
    };
    set_helper(ui, account, helper)
}

/// Makes Git ask this program for the current token of a sign-in.
pub fn use_login(ui: &Ui, account: &GitAccount<'_>, login_file: &Path) -> Result {
    set_helper(ui, account, own_helper("", &login_file.to_string_lossy(), account)?)
}

fn own_helper(flags: &str, file: &str, account: &GitAccount<'_>) -> Result<String> {
    let program = quoted(&env::current_exe()?.to_string_lossy());
    Ok(format!("!{program} git-credential {flags}-- {} {}", quoted(file), quoted(account.name)))
}

/// Git runs a helper through the shell.
fn quoted(word: &str) -> String {
    format!("'{}'", word.replace('\'', r"'\''"))
}

fn set_helper(ui: &Ui, account: &GitAccount<'_>, helper: String) -> Result {
    // Scripts set this to /dev/null, which Git would replace with a file if it has the right to.
    let settings = env::var_os("GIT_CONFIG_GLOBAL").and_then(|path| fs::metadata(path).ok());
    if settings.is_some_and(|settings| !settings.is_file()) {
        return Err(CommandError::failed("GIT_CONFIG_GLOBAL names no file that can hold settings"));
    }
    let (url, old_url) = (account.url(), account.url_with_user());
    let key = format!("credential.{url}.helper");
    let user = format!("{}.{}", account.history, account.name);
    let config = |arguments: &[&str]| run_git(&[&["config", "--global"], arguments].concat(), "");
    let write = || {
        // Clones that were made with an earlier release have the user in their URL.
        if config(&["--get-all", &format!("credential.{old_url}.helper")]).is_ok() {
            for path in [String::new(), format!("{}{}", HistoryName::PATH_PREFIX, account.history)]
            {
                let old = format!("{old_url}{path}/trunk.git");
                config(&["--add", &format!("url.{url}/trunk.git.insteadOf"), &old])?;
            }
        }
        // The token is saved for all of the gateway's repositories, whatever the user has set for other hosts.
        config(&["--replace-all", &format!("credential.{url}.useHttpPath"), "false"])?;
        config(&["--replace-all", &format!("credential.{url}.username"), &user])?;
        config(&["--add", &key, ""])?;
        config(&["--add", &key, &helper])
    };
    let mut attempts = 1;
    // The empty value turns off the user's other helpers for this URL, which may hold an older token.
    let values = format!("\n{helper}\n");
    while !config(&["--get-all", &key]).is_ok_and(|set| set.ends_with(&values)) {
        match write() {
            Ok(_) => {
                ui.note("Added a credential helper for this gateway to Git's global settings.");
                break;
            }
            Err(error) if attempts == SETTINGS_ATTEMPTS_MAX => return Err(error),
            Err(_) => thread::sleep(SETTINGS_RETRY_PAUSE),
        }
        attempts += 1;
    }
    Ok(())
}
