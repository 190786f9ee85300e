//! The checks on a land that need only the request and the caller's token.
//!
//! They run before the land enters the log. They do not apply to history that is restored or
//! replayed, so a rule can be added here without making an old history unreadable.

use trunkline_git_format::commit::GitCommit;
use trunkline_model::{Change, Changes, FileEntry, GIT_COMMIT_ID_BYTES, Mode, RepoPath};
use trunkline_protocol::{Authorship, Error, Grant, NewChangeset, Result, Role};

use crate::Limits;

pub(super) fn validate_stack(stack: &[NewChangeset], grant: &Grant, limits: &Limits) -> Result<()> {
    if grant.role < Role::Land {
        return Err(Error::forbidden("this token may only read; ask for one with the role land"));
    }
    stack.iter().try_for_each(|changeset| check_access(changeset, grant))?;
    stack.iter().try_for_each(|changeset| check_form(changeset, limits))?;
    check_total_size(stack, limits)
}

fn check_access(changeset: &NewChangeset, grant: &Grant) -> Result<()> {
    if changeset.is_imported() && !grant.is_full_admin() {
        return Err(Error::forbidden(
            "only an admin token with no path limit may name another author or time",
        ));
    }
    if changeset.change_id.as_str().starts_with(NewChangeset::GIT_ID_PREFIX)
        && !changeset.is_imported()
    {
        return Err(Error::forbidden(
            "change ids that start with `git:` are reserved for `import git`; choose another id",
        ));
    }
    match changeset.changes.iter().find(|change| !grant.may_touch(&change.path)) {
        Some(outside) => Err(Error::forbidden(format!(
            "this token may not land in {:?}; it is limited to {}",
            outside.path,
            grant.describe_paths()
        ))),
        None => Ok(()),
    }
}

fn check_form(changeset: &NewChangeset, limits: &Limits) -> Result<()> {
    if changeset.message.contains('\0') {
        return Err(Error::invalid("a message may not contain NUL; remove it"));
    }
    changeset.authorship.iter().try_for_each(Authorship::validate)?;
    check_git_commit(changeset)?;
    for Change { path, file, copied_from } in changeset.changes.iter() {
        file.iter().try_for_each(|file| check_file(path, file, limits))?;
        // The land rule refuses to delete a file that is not there. So a source that is deleted
        // here was a real file, and one that this token may touch. Only an import may record a
        // copy, whose source stays.
        if let Some(source) = copied_from
            && !changeset.is_imported()
            && !deletes(&changeset.changes, source)
        {
            return Err(Error::invalid(format!(
                "{path:?} is marked as renamed from {source:?}, which this change does not \
                 delete; delete that file, or leave out the mark"
            )));
        }
    }
    Ok(())
}

fn check_git_commit(changeset: &NewChangeset) -> Result<()> {
    let Some(raw) = &changeset.git_commit else { return Ok(()) };
    let commit = GitCommit::parse_for_land(raw, &changeset.message).map_err(|reason| {
        Error::invalid(format!("the Git commit cannot land, because {reason}; amend the commit"))
    })?;
    if commit.parents.len() > 1 && !changeset.is_imported() {
        return Err(Error::invalid("only an import may land a merge; rebase the commits instead"));
    }
    Ok(())
}

fn check_file(path: &RepoPath, file: &FileEntry, limits: &Limits) -> Result<()> {
    path.check_for_git(file.mode)?;
    if file.mode == Mode::Gitlink && file.size != GIT_COMMIT_ID_BYTES as u64 {
        return Err(Error::invalid(format!(
            "the submodule link {path:?} must hold a commit id of 40 hexadecimal digits"
        )));
    }
    if file.size > limits.file_bytes_max {
        return Err(Error::too_large(format!(
            "{path:?} has {} bytes, and a file may have {}; split the file, or ask an operator \
             to raise `limits.file_bytes_max`",
            file.size, limits.file_bytes_max
        )));
    }
    Ok(())
}

fn deletes(changes: &Changes, path: &RepoPath) -> bool {
    let found = changes.binary_search_by(|change| change.path.cmp(path));
    found.is_ok_and(|index| changes[index].file.is_none())
}

/// Many paths can name one content, and a chunk list can repeat one chunk. So a request of a few
/// kilobytes can describe terabytes, all of which a checkout would write.
fn check_total_size(stack: &[NewChangeset], limits: &Limits) -> Result<()> {
    // An import lands files that already exist elsewhere, on an administrator's word.
    let changesets = stack.iter().filter(|changeset| !changeset.is_imported());
    let files = changesets.flat_map(|changeset| changeset.changes.iter()).filter_map(|it| it.file);
    let total_bytes = files.map(|file| file.size).fold(0, u64::saturating_add);
    if total_bytes > limits.land_file_bytes_max {
        return Err(Error::too_large(format!(
            "the land's files have {total_bytes} bytes in all, and the limit is {}; land it in \
             parts, or ask an operator to raise `limits.land_file_bytes_max`",
            limits.land_file_bytes_max
        )));
    }
    Ok(())
}
