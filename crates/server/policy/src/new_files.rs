//! The rules that only a new `POLICY` file must meet. A file that has landed still parses without them,
//! and [stops lands](crate::stored_mistakes) only if it guards less than it says.

use crate::Policy;
use crate::limits::{CONTENT_PATTERN_BYTES_MAX, UNICODE_CLASSES_MAX};

pub(crate) fn check(policy: &Policy) -> Result<(), String> {
    check_group_names(policy)?;
    check_file_patterns(policy, |_| true)?;
    check_content_patterns(policy)
}

/// TOML reads a key that is appended after `[groups]` as one more group.
fn check_group_names(policy: &Policy) -> Result<(), String> {
    let is_key = |name: &str| {
        let alone = toml::Table::from_iter([(name.to_owned(), toml::Value::Array(Vec::new()))]);
        alone.try_into::<Policy>().is_ok()
    };
    let misplaced = policy.groups.keys().find(|group| is_key(group) && !policy.uses_group(group));
    misplaced.map_or(Ok(()), |key| Err(misplaced_key(key)))
}

pub(crate) fn misplaced_key(key: &str) -> String {
    format!(
        "`{key}` comes after `[groups]`, so it would only name a group; move it above \
         `[groups]`, or give the group another name"
    )
}

/// Checks the patterns under `files`, and those under `merge` that `is_checked` accepts.
pub(crate) fn check_file_patterns(
    policy: &Policy,
    is_checked: fn(&str) -> bool,
) -> Result<(), String> {
    let mut owned = policy.patterns().iter().map(|pattern| &pattern.files);
    let merged = policy.merge.iter().flat_map(|merge| &merge.lines).filter(|line| is_checked(line));
    let mut lines = owned.clone().flat_map(|patterns| &patterns.lines).chain(merged);
    if let Some(line) = lines.find(|line| line.contains([',', '{', '|'])) {
        return Err(format!(
            "{line:?} looks like a list; give each pattern by itself, and write `?` for such a \
             character in a file's name"
        ));
    }
    match owned.any(|files| files.lines.iter().all(|line| line.starts_with('!'))) {
        true => Err("`files` with only `!` patterns matches no file; put \"*\" first".into()),
        false => Ok(()),
    }
}

fn check_content_patterns(policy: &Policy) -> Result<(), String> {
    let mut unicode_classes = 0;
    for pattern in policy.refuse_content.iter().flatten() {
        if pattern.as_str().len() > CONTENT_PATTERN_BYTES_MAX {
            let limit = format!("it may have {CONTENT_PATTERN_BYTES_MAX} bytes; split it");
            return Err(pattern.unusable(&limit));
        }
        if pattern.as_str().contains('\u{8}') {
            return Err(pattern.unusable(
                r"between double quotes, `\b` is a backspace; put the pattern in single quotes",
            ));
        }
        unicode_classes += pattern.unicode_class_count();
    }
    if unicode_classes > UNICODE_CLASSES_MAX {
        return Err(format!(
            "the patterns of `refuse_content` that set the flag `u` may have {UNICODE_CLASSES_MAX} \
             character classes in all"
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistake_is_refused_in_a_new_file_and_still_parses_in_a_file_that_has_landed() {
        let long = format!("refuse_content = ['{}']", "a".repeat(5000));
        let slow = format!("refuse_content = ['(?u)k{}']", r"[\s\S]{0}".repeat(33));
        for (text, cause) in [
            ("[groups]\nleads = ['ada']\nowners = ['ada']", "move it above"),
            ("[groups]\nrefuse_content = ['KEY']", "move it above"),
            ("[groups]\nrelease_owners = ['ada']", "move it above"),
            ("[groups]\ninputs = ['lib']", "move it above"),
            (r#"refuse_content = ["\bKEY\b"]"#, "single quotes"),
            ("merge = ['*.lock', '!{a,b}.lock']", "looks like a list"),
            ("[[pattern]]\nfiles = ['*.c,*.h']\nowners = ['ada']", "looks like a list"),
            ("[[pattern]]\nfiles = ['!*.md']\nowners = ['ada']", "matches no file"),
            (&long, "4096 bytes"),
            (&slow, "32 character classes"),
        ] {
            let refusal = Policy::parse(text, true).unwrap_err().to_string();
            assert!(refusal.contains(cause), "{refusal}");
            Policy::parse_stored(text, true).unwrap();
        }
        Policy::parse("owners = ['@owners']\n[groups]\nowners = ['ada']", true).unwrap();
    }
}
