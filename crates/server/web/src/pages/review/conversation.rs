//! Shows a draft's comments and events, and the forms that add to them.
//!
//! Each thread is shown once: beneath its line if the page shows that line, else at the end of its
//! file, and else in the conversation at the end of the page.

use std::collections::HashMap;
use std::sync::Arc;

use maud::{Markup, html};
use trunkline_model::{
    Comment, ContentId, DraftEvent, DraftEventKind, FileEntry, RefName, Revision, Timestamp, Vote,
};
use trunkline_protocol::{Draft, Thread};
use trunkline_repo::Repo;

use super::files::{beneath, own};
use super::{Review, actor, version_link};
use crate::diff_view::{Annotations, Side};
use crate::edits::Edit;
use crate::link::{encode, review_link};
use crate::pages::files_at;
use crate::{layout, markdown, text};

/// A page shows the newest threads that together have at most this many comments and bytes of text.
const SHOWN_COMMENTS_MAX: usize = 2000;
const SHOWN_TEXT_BYTES_MAX: usize = 512 << 10;
/// A page looks up this many files, to keep the comments on other versions beneath their lines.
const COMMENTED_FILES_MAX: usize = 200;
/// The markup around one comment or event, with a thread's form.
const ENTRY_BYTES: usize = 1024;

fn shown_threads(draft: &Draft) -> Vec<&Thread> {
    let (mut comments, mut text_bytes) = (0, 0);
    let fits = |thread: &&Thread| {
        let own_bytes: usize = thread.comments.iter().map(|it| it.comment.text.len()).sum();
        let fits = !thread.comments.is_empty()
            && comments + thread.comments.len() <= SHOWN_COMMENTS_MAX
            && text_bytes + own_bytes <= SHOWN_TEXT_BYTES_MAX;
        if fits {
            (comments, text_bytes) = (comments + thread.comments.len(), text_bytes + own_bytes);
        }
        fits
    };
    let mut threads = Vec::from_iter(draft.threads.iter().rev().filter(fits));
    threads.reverse();
    threads
}

/// How much memory the conversation can take. Each part is copied once more into the page.
pub(super) fn memory_bytes(draft: &Draft) -> usize {
    let comments = shown_threads(draft).into_iter().flat_map(|thread| &thread.comments);
    let comments = comments.map(|it| markdown::rendered_bytes_max(it.comment.text.len()));
    2 * (comments.map(|bytes| bytes + ENTRY_BYTES).sum::<usize>()
        + draft.events.len() * ENTRY_BYTES)
}

/// The revision in which a thread's line number counts.
fn counted_in(draft: &Draft, thread: &Thread) -> Option<Revision> {
    let first = &thread.comments[0];
    let version = draft.versions.iter().find(|version| version.number == first.version)?;
    Some(if first.comment.old_side { beneath(version) } else { own(version) })
}

/// By a thread's id, the content in which its line number counts.
type CommentedFiles = Arc<HashMap<u64, ContentId>>;

pub(super) async fn commented_files(repo: &Repo, draft: &Draft, edits: &[Edit]) -> CommentedFiles {
    let places = shown_threads(draft).into_iter().rev().filter_map(|thread| {
        let Comment { path, line, .. } = &thread.comments[0].comment;
        let edit = edits.iter().find(|edit| line.is_some() && Some(&edit.path) == path.as_ref())?;
        Some((thread.id, counted_in(draft, thread)?, &edit.path))
    });
    let mut contents = HashMap::new();
    for (thread, at, path) in Vec::from_iter(places.take(COMMENTED_FILES_MAX)) {
        // An old version may have expired. Its threads are then shown at the end of their files.
        if let Ok([Some(file)]) = files_at(repo, at, &[path]).await.as_deref() {
            contents.insert(thread, file.content);
        }
    }
    Arc::new(contents)
}

pub(super) struct Conversation<'a> {
    commented_files: CommentedFiles,
    review: &'a Review,
    /// The threads that have not been shown yet.
    threads: Vec<&'a Thread>,
    /// How many threads the page has no space for.
    left_out: usize,
}

impl<'a> Conversation<'a> {
    pub(super) fn new(review: &'a Review, commented_files: CommentedFiles) -> Self {
        let threads = shown_threads(&review.draft);
        Conversation {
            review,
            commented_files,
            left_out: review.draft.threads.len() - threads.len(),
            threads,
        }
    }

    /// The events, the threads that no diff has shown, and the reader's own review.
    pub(super) fn rest(self) -> Markup {
        let events = self
            .review
            .draft
            .events
            .iter()
            .filter_map(|it| Some((it.number, event(it, self.review.draft.branch.as_ref())?)));
        let threads = self.threads.iter().map(|it| (it.id, self.thread(it, true)));
        let mut entries = Vec::from_iter(events.chain(threads));
        entries.sort_by_key(|(number, _)| *number);
        html! {
            h2.day #conversation { "Conversation" }
            @if self.left_out > 0 {
                p.note.warning {
                    "This page leaves out " (text::count(self.left_out as u64, "thread")) ". To read all, run "
                    code { "trunkline draft show" } "."
                }
            }
            .events { @for (_, entry) in entries { (entry) } }
            @if self.review.may_write {
                form.write.card #your-review data-key="review" {
                    (comment_field(&format!("Your review of {}", self.review.version.number)))
                    .buttons {
                        button.primary name="action" value="approve" { "Approve " (self.review.version.number) }
                        button.removed name="action" value="block" { "Block" }
                        @if self.review.rights.may_withdraw { button name="action" value="withdraw" { "Withdraw my vote" } }
                        button name="action" value="comment" { "Comment" }
                        output {}
                    }
                }
                // The script copies this beneath a line whose number is clicked.
                template #line-comment {
                    form.write.thread {
                        (comment_field("A comment on this line"))
                        .buttons {
                            button.primary name="action" value="comment" { "Comment" }
                            button type="reset" { "Cancel" }
                            output {}
                        }
                    }
                }
            }
        }
    }

    /// Removes the threads for which `is_wanted` holds, and renders them.
    fn take(&mut self, names_place: bool, is_wanted: impl Fn(&Thread) -> bool) -> Option<Markup> {
        let taken = Vec::from_iter(self.threads.extract_if(.., |thread| is_wanted(thread)));
        (!taken.is_empty())
            .then(|| html! { @for thread in taken { (self.thread(thread, names_place)) } })
    }

    fn thread(&self, thread: &Thread, names_place: bool) -> Markup {
        let first = &thread.comments[0];
        let Comment { path, line, old_side, .. } = &first.comment;
        html! {
            details.thread #{ "thread-" (thread.id) } open[!thread.resolved] {
                summary.caption {
                    span { (text::count(thread.comments.len() as u64, "comment")) }
                    @if let Some(path) = path.as_ref().filter(|_| names_place) {
                        a href={ (review_link(first.version)) "/" (encode(path.as_bytes())) "?lines=all#thread-" (thread.id) } {
                            "on " (text::name(path.as_bytes()))
                            @if let Some(line) = line { (if *old_side { ", old line " } else { ", line " }) (line) }
                            " of " (first.version)
                        }
                    }
                    @if thread.resolved { span.tag.added { "resolved" } }
                }
                @for posted in &thread.comments {
                    .comment {
                        p.faint { (actor(&posted.actor)) " " (time(posted.time)) }
                        (markdown::remark(&posted.comment.text, &self.review.root()))
                    }
                }
                @if self.review.may_write {
                    form.write.reply data-key={ "thread-" (thread.id) } {
                        input type="hidden" name="thread" value=(thread.id);
                        textarea name="text" rows="1" placeholder="Reply…" aria-label="Reply" {}
                        button name="action" value="comment" { "Reply" }
                        @if thread.resolved {
                            button name="action" value="reopen" { "Reopen" }
                        } @else {
                            button name="action" value="resolve" { "Resolve" }
                        }
                        output {}
                    }
                }
            }
        }
    }
}

impl Annotations for Conversation<'_> {
    /// A comment can name only a line of the shown version, or of the file that this version replaces.
    fn number(&self, edit: &Edit, side: Side, number: usize) -> Markup {
        let (version, is_old) = (&self.review.version, side == Side::Old);
        let is_own =
            if is_old { edit.old_at == beneath(version) } else { edit.new_at == own(version) };
        html! {
            @if self.review.may_write && is_own {
                button data-line=(number) data-old[is_old] title="Comment on this line" { (number) }
            } @else {
                (number)
            }
        }
    }

    fn after_line(&mut self, edit: &Edit, side: Side, number: usize) -> Option<Markup> {
        let is_old = side == Side::Old;
        let (shown_at, shown) =
            if is_old { (edit.old_at, edit.old) } else { (edit.new_at, edit.new) };
        let (review, commented_files) = (self.review, self.commented_files.clone());
        self.take(false, |thread| {
            let Comment { path, line, old_side, .. } = &thread.comments[0].comment;
            let is_same_file = |file: FileEntry| {
                *old_side == is_old && commented_files.get(&thread.id) == Some(&file.content)
            };
            *line == Some(number as u32)
                && path.as_ref() == Some(&edit.path)
                && (counted_in(&review.draft, thread) == Some(shown_at)
                    || shown.is_some_and(is_same_file))
        })
    }

    fn after_file(&mut self, edit: &Edit) -> Markup {
        let is_here =
            |thread: &Thread| thread.comments[0].comment.path.as_ref() == Some(&edit.path);
        let threads = self.take(true, is_here);
        html! { .remarks data-path=(encode(edit.path.as_bytes())) { (threads.unwrap_or_default()) } }
    }
}

fn comment_field(label: &str) -> Markup {
    html! { textarea name="text" rows="3" placeholder={ (label) ", in Markdown" } aria-label=(label) {} }
}

fn time(time: Timestamp) -> Markup {
    let (day, time) = text::day_and_time(time);
    html! { time { (day) " " (time) } }
}

/// `None` for an event that another part of the page shows.
fn event(event: &DraftEvent, branch: Option<&RefName>) -> Option<Markup> {
    let version = version_link(event.version);
    // The server does these things in the submitter's name, and the reason names anybody who did them.
    let without_actor = |what: &str, reason| {
        Some(html! { p.event { (what) ": " (text::subject(reason)) " " (time(event.time)) } })
    };
    let what = match &event.kind {
        DraftEventKind::Saved => html! { "saved " (version) },
        DraftEventKind::Rebased => html! { "rebased the draft, which made " (version) },
        DraftEventKind::Voted { vote: Vote::Approve } => html! { "approved " (version) },
        DraftEventKind::Voted { vote: Vote::Block } => html! { "blocked " (version) },
        DraftEventKind::Voted { vote: Vote::Withdraw } => html! { "withdrew a vote" },
        DraftEventKind::Checked(result) => html! {
            "reported that " (text::subject(&result.name)) (if result.passed { " passed" } else { " failed" }) " at " (text::revision(result.at, branch))
        },
        DraftEventKind::SubmitWaiting => {
            html! { "submitted " (version) ", to land when it is ready" }
        }
        DraftEventKind::Queued { place, .. } if *place == event.number => {
            html! { "entered the queue" }
        }
        DraftEventKind::Dequeued { reason } => {
            return without_actor("The draft left the queue", reason);
        }
        DraftEventKind::SubmitCancelled { reason, cause: Some(_) } => {
            return without_actor("The queue ejected the draft", reason);
        }
        DraftEventKind::SubmitCancelled { reason, .. } => {
            return without_actor("The waiting submit ended", reason);
        }
        DraftEventKind::Landed { seq, override_reason, .. } => html! {
            "landed " (version) " as " (layout::number(*seq, branch))
            @if let Some(reason) = override_reason { ", overriding the policy: " (text::subject(reason)) }
        },
        DraftEventKind::ReviewRequested { reviewer } => {
            html! { "asked " b { (text::subject(reviewer)) } " for a review" }
        }
        DraftEventKind::Abandoned => html! { "abandoned the draft" },
        DraftEventKind::Commented(_)
        | DraftEventKind::Resolved { .. }
        | DraftEventKind::Renewed { .. }
        | DraftEventKind::Queued { .. }
        | DraftEventKind::Candidate(_)
        | DraftEventKind::CheckStarted(_)
        | DraftEventKind::Run { .. } => return None,
    };
    Some(html! { p.event { (actor(&event.actor)) " " (what) " " (time(event.time)) } })
}
