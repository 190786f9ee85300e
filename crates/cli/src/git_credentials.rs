//! Hands a token to Git through a credential helper, so that no URL needs to hold it.

use std::path::Path;
use std::time::Duration;
use std::{env, fs, thread};

use crate::error::{CommandError, Result};
use crate::git::run_git;
use crate::settings::git_credentials_file;
use crate::ui::Ui;

/// Git fails at once if another program is writing its settings, as a job that starts beside this
/// one may do.
const SETTINGS_ATTEMPTS_MAX: usize = 20;
const SETTINGS_RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Makes Git send `token` to `origin`, which has the form `https://USER@HOST`.
pub fn save(ui: &Ui, origin: &str, token: &str) -> Result {
    let file = std::path::absolute(git_credentials_file())?;
    let folder = file.parent().expect("the file is in a folder");
    fs::create_dir_all(folder).map_err(|cause| {
        CommandError::failed(format!("cannot create {}: {cause}", folder.display()))
    })?;
    let file = file.to_string_lossy();
    // Git gives this file the mode 600.
    run_git(
        &["credential-store", "--file", &file, "store"],
        &format!("url={origin}\npassword={token}\n"),
    )?;

    set_helper(ui, origin, format!("store --file {}", quoted(&file)))
}

/// Makes Git ask this program for the current token of a sign-in.
pub fn use_login(ui: &Ui, origin: &str, login_file: &Path, name: &str) -> Result {
    let program = quoted(&env::current_exe()?.to_string_lossy());
    let (file, name) = (quoted(&login_file.to_string_lossy()), quoted(name));
    set_helper(ui, origin, format!("!{program} git-credential -- {file} {name}"))
}

/// Git runs a helper through the shell.
fn quoted(word: &str) -> String {
    format!("'{}'", word.replace('\'', r"'\''"))
}

fn set_helper(ui: &Ui, origin: &str, helper: String) -> Result {
    // Scripts set this to /dev/null, which Git would replace with a file if it has the right to.
    let settings = env::var_os("GIT_CONFIG_GLOBAL").and_then(|path| fs::metadata(path).ok());
    if settings.is_some_and(|settings| !settings.is_file()) {
        return Err(CommandError::failed("GIT_CONFIG_GLOBAL names no file that can hold settings"));
    }
    let key = format!("credential.{origin}.helper");
    // The token is saved for all of the gateway's repositories, whatever the user has set for other hosts.
    let by_path = format!("credential.{origin}.useHttpPath");
    let mut attempts = 1;
    // The empty value turns off the user's other helpers for this URL, which may hold an older token.
    let values = format!("\n{helper}\n");
    while !run_git(&["config", "--global", "--get-all", &key], "")
        .is_ok_and(|set| set.ends_with(&values))
    {
        let written = run_git(&["config", "--global", "--replace-all", &by_path, "false"], "")
            .and_then(|_| run_git(&["config", "--global", "--add", &key, ""], ""))
            .and_then(|_| run_git(&["config", "--global", "--add", &key, &helper], ""));
        match written {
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
