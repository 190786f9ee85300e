//! Applies the rule of [`ChangedFiles::may_be_mixed_up`] to a working copy's contents and layers.

use std::collections::HashMap;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use trunkline_model::{ChangedFiles, ContentId, FileEntry, FileLines, FileTexts, RepoPath};

use crate::contents::ContentStore;
use crate::error::{Error, Result, unless_purged};
use crate::files::is_text;

impl FileTexts for &ContentStore<'_> {
    type Error = Error;

    async fn lines(&mut self, files: &[FileEntry]) -> Result<HashMap<ContentId, FileLines>> {
        unless_gone(self.prefetch(files.iter().copied()))?;
        let mut lines = HashMap::new();
        for file in files {
            let mut text = unless_gone(self.read(file))?;
            text.iter_mut().filter(|text| file.is_chunked() && !is_text(text)).for_each(Vec::clear);
            lines.extend(text.map(|text| (file.content, FileLines::new(&text))));
        }
        Ok(lines)
    }
}

/// Gives `None` if a content is purged or lost.
fn unless_gone<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Trunk(cause)) if cause.is_missing_object() => Ok(None),
        other => unless_purged(other),
    }
}

/// Only the contents that the working copy holds itself.
pub(crate) struct LocalTexts<'a>(pub(crate) &'a ContentStore<'a>);

impl FileTexts for LocalTexts<'_> {
    type Error = Error;

    async fn lines(&mut self, files: &[FileEntry]) -> Result<HashMap<ContentId, FileLines>> {
        let local = Vec::from_iter(files.iter().copied().filter(|file| self.0.is_local(file)));
        self.0.lines(&local).await
    }
}

pub(crate) fn is_mixed_up(
    mut texts: impl FileTexts<Error = Error>,
    changed: &ChangedFiles,
    path: &RepoPath,
) -> Result<bool> {
    run_blocking(changed.may_be_mixed_up(&mut texts, path))
}

/// Runs a rule that is `async` only for the server's sake.
pub(crate) fn run_blocking<T>(rule: impl Future<Output = T>) -> T {
    match pin!(rule).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => unreachable!("each call to the host blocks until it has its answer"),
    }
}
