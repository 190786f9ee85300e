//! The top-level help, which groups the commands by who needs them.

use std::fmt::Write;

use clap::Command;

/// Each heading and its commands, in the order in which the help shows them.
const GROUPS: [(&str, &str); 9] = [
    ("Get a working copy (developers and CI jobs)", "checkout mount release"),
    ("Make a change (developers)", "status diff commit pull land resolve revert drop backout"),
    ("Go back, or switch tasks (developers)", "undo op shelve unshelve"),
    ("Review a change before it lands (developers and CI jobs)", "draft review check submit queue"),
    ("Adjust a working copy (developers)", "paths track prefetch bypass root"),
    ("Ship a release (release owners)", "branch pick tag"),
    ("Read the trunk (everyone; no working copy needed)", "head log show blame cat ls grep watch"),
    ("Work with Git", "git-url git-hook import export"),
    (
        "Run a cluster (operators)",
        "up down init serve cluster token audit hook purge backup restore verify",
    ),
];
/// The heading for every command that `GROUPS` does not name.
const LAST_GROUP: &str = "Set up this machine";

/// Replaces clap's single list of commands with one list for each group.
pub fn with_grouped_commands(command: Command) -> Command {
    let visible = Vec::from_iter(command.get_subcommands().filter(|it| !it.is_hide_set()));
    let is_grouped =
        |name: &str| GROUPS.iter().any(|(_, names)| names.split(' ').any(|it| it == name));
    let others = visible.iter().map(|it| it.get_name()).filter(|name| !is_grouped(name));
    let others = Vec::from_iter(others).join(" ");
    let width = visible.iter().map(|it| it.get_name().len()).max().unwrap_or(0);
    let (header, literal) = (command.get_styles().get_header(), command.get_styles().get_literal());

    let mut lists = String::new();
    for (heading, names) in GROUPS.into_iter().chain([(LAST_GROUP, others.as_str())]) {
        let _ = writeln!(lists, "{header}{heading}:{header:#}");
        for name in names.split(' ') {
            let about = command.find_subcommand(name).and_then(Command::get_about);
            let about = about.expect("every listed command exists and has a summary");
            let _ = writeln!(lists, "  {literal}{name:width$}{literal:#}  {about}");
        }
        lists.push('\n');
    }
    let template = format!(
        "{{about-with-newline}}\n{{usage-heading}} {{usage}}\n\n{lists}\
         {header}Options:{header:#}\n{{options}}{{after-help}}"
    );
    command.help_template(template)
}
