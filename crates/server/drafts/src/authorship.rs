//! Names a draft's authors in the header of its land.

use trunkline_git_format::commit::person;
use trunkline_model::{Actor, Extensions, Header};

/// `authors` are the draft's, in order, and `saved_by` made the save that lands.
pub(crate) fn name_authors(header: &mut Header, authors: &[String], saved_by: &Actor) {
    header.author.clone_from(&saved_by.name);
    // An agent's name stands for its person too, unless that person has begun the draft.
    let is_named = |at, name: &str| name == saved_by.name || at > 0 && name == saved_by.person();
    let others = authors.iter().enumerate().filter(|(at, name)| !is_named(*at, name.as_str()));
    let others = Vec::from_iter(others.map(|(_, name)| name.as_str()));
    if others.is_empty() {
        return;
    }
    header.extensions.insert(Extensions::CO_AUTHORS, others.join("\n").into_bytes());
    // Gateways of every release must derive the same Git commit, so only the message can tell Git.
    header.message = with_trailers(&header.message, &others);
}

fn with_trailers(message: &str, co_authors: &[&str]) -> String {
    let body = message.trim_end();
    let is_trailer = |line: &str| {
        let is_key = |key: &str| key.chars().all(|it| it.is_ascii_alphanumeric() || it == '-');
        line.split_once(": ").is_some_and(|(key, _)| is_key(key))
    };
    // Git reads trailers only in the last paragraph, so a `Change-Id` there must stay in it.
    let mut last_lines = body.lines().rev().skip_while(|line| is_trailer(line));
    let ends_with_trailers = last_lines.next().is_some_and(|line| line.trim().is_empty());
    let mut message = format!("{body}\n{}", if ends_with_trailers { "" } else { "\n" });
    for name in co_authors {
        let trailer = format!("Co-authored-by: {}", person(name));
        if !body.lines().any(|line| line == trailer) {
            message.extend([&trailer, "\n"]);
        }
    }
    message
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trailers_join_the_last_paragraph_only_if_that_holds_trailers() {
        for (message, start) in [
            ("docs: Fix", "docs: Fix\n\n"),
            ("Fix\n\nIt was wrong.\n", "Fix\n\nIt was wrong.\n\n"),
            ("Fix\n\nChange-Id: I12\n", "Fix\n\nChange-Id: I12\n"),
            ("Fix\r\n\r\nChange-Id: I12\r\n", "Fix\r\n\r\nChange-Id: I12\n"),
            ("Fix\n\nCo-authored-by: ada <>", "Fix\n\n"),
        ] {
            assert_eq!(
                with_trailers(message, &["ada"]),
                format!("{start}Co-authored-by: ada <>\n")
            );
        }
    }
}
