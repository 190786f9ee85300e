//! Shows whether a draft can land: its votes, its checks, what it still needs, and the buttons.

use maud::{Markup, html};
use trunkline_model::{CheckReport, DraftState, Vote};
use trunkline_protocol::{DraftSummary, NeedKind};

use super::{Review, actor, version_link};
use crate::link::review_link;
use crate::markdown::is_web_address;
use crate::{layout, text};

pub(super) fn card(review: &Review) -> Markup {
    let (draft, newest) = (&review.draft, review.draft.newest());
    let branch = draft.branch.as_ref();
    let on_older =
        |version| html! { @if version != newest.number { " on " (version_link(version)) } };
    html! {
        section.card.status {
            .caption { b.verdict { (verdict(review)) } }
            ul {
                @for vote in draft.reviews.iter().filter(|it| it.vote != Vote::Withdraw) {
                    @let is_approval = vote.vote == Vote::Approve;
                    @let ignored = draft.why_ignored(vote);
                    li.vote.good[is_approval && ignored.is_none()].bad[!is_approval && ignored.is_none()] {
                        (actor(&vote.actor)) (if is_approval { " approved" } else { " blocks this draft" })
                        (on_older(vote.version))
                        @if let Some(why) = ignored { ", but " (why) }
                        @if is_approval && draft.has_lapsed_approval(&vote.actor) {
                            a.details href={ (review_link(newest.number)) "?against=" (vote.version) } { "See what has changed" }
                        }
                    }
                }
                @for report in &draft.checks {
                    @let CheckReport { actor: reporter, result, .. } = report;
                    @let holds = draft.result_holds(report);
                    li.check.good[holds && result.passed].bad[holds && !result.passed] {
                        "The check " b { (text::subject(&result.name)) }
                        (if result.passed { " passed" } else { " failed" }) " at " (text::revision(result.at, branch))
                        ", reported by " (actor(reporter))
                        @if !holds { ". It does not count for " (newest.number) }
                        (details(result.link.as_deref()))
                    }
                }
                @for run in draft.running_checks.iter().flatten() {
                    li.running {
                        "The check " b { (text::subject(&run.name)) } " is running at " (text::revision(run.at, branch))
                        (details(run.link.as_deref()))
                    }
                }
                @for name in draft.requested_reviewers.iter().flatten() {
                    li.requested { b { (text::subject(name)) } " has been asked for a review" }
                }
                @for need in &draft.needs {
                    li.need {
                        @if need.kind == NeedKind::Queue {
                            (layout::queue_message(&need.message)) a.details href="/queue" { "See the queue" }
                        } @else {
                            (text::name(need.message.as_bytes()))
                        }
                        @if need.kind == NeedKind::Rebase {
                            ". To resolve a conflict, run " code { "trunkline draft take " (newest.number) }
                            " and " code { "trunkline pull" } " in a working copy, and save again"
                        }
                    }
                }
                @if let Some(ejection) = &draft.ejected {
                    li.ejected.bad {
                        (text::name(ejection.message.as_bytes()))
                        @for path in &ejection.paths { " " code { (text::name(path.as_bytes())) } }
                    }
                }
            }
            @if review.is_open() && review.is_newest() { (buttons(review)) }
        }
    }
}

fn details(link: Option<&str>) -> Markup {
    html! {
        @if let Some(link) = link.filter(|link| is_web_address(link)) {
            a.details href=(link) rel="noreferrer" { "Details" }
        }
    }
}

fn verdict(review: &Review) -> Markup {
    let draft = &review.draft;
    html! {
        @if !review.is_newest() {
            "This is an old version. The newest is " (version_link(draft.newest().number)) ". "
        }
        @match (draft.state, draft.seq, &draft.waiting) {
            (_, Some(seq), _) => { "Landed as " (layout::number(seq, draft.branch.as_ref())) "." },
            (DraftState::Abandoned, ..) => "This draft was abandoned. Saving it again reopens it.",
            (DraftState::Expired, ..) => "This draft has expired. Saving it again reopens it.",
            _ if let Some(upper @ DraftSummary { waiting: Some(waiting), .. }) = &review.carrier => {
                (actor(waiting)) " has submitted " (version_link(upper.newest.number)) " on top of this draft. "
                (if upper.needs == [NeedKind::Queue] { "They are in the queue together." } else { "They land together." })
            },
            _ if draft.ejected.is_some() => "The queue has ejected this draft.",
            (_, _, Some(waiting)) if draft.queue.is_some() => { (actor(waiting)) " has submitted this draft, and it is in the queue." },
            (_, _, Some(waiting)) => { (actor(waiting)) " has submitted this draft. It lands as soon as it needs nothing more." },
            _ => (if draft.needs.is_empty() { "Ready to land." } else { "Not ready to land." }),
        }
    }
}

fn buttons(review: &Review) -> Markup {
    let Review { draft, rights, .. } = review;
    let rebase_question = draft
        .waiting
        .as_ref()
        .map(|_| "A rebase can cancel the waiting submit. Rebase this draft?");
    let has_need = |kind| draft.needs.iter().any(|need| need.kind == kind);
    let (needs_rebase, is_carried) = (has_need(NeedKind::Rebase), review.carrier.is_some());
    html! {
        @if review.may_write {
            form.write.buttons data-key="status" {
                @if draft.waiting.is_some() || is_carried {
                    @if rights.may_cancel { button name="action" value="cancel" { "Cancel the submit" } }
                } @else if !rights.may_submit {
                } @else if draft.needs.is_empty() {
                    button.primary name="action" value="submit" { "Submit" }
                } @else if !needs_rebase && !has_need(NeedKind::Reopen) {
                    button name="action" value="wait" { "Submit when ready" }
                }
                @if rights.may_rebase && !is_carried {
                    button.primary[needs_rebase] name="action" value="rebase" data-confirm=[rebase_question] { "Rebase" }
                }
                a.button href="#your-review" { "Review" }
                @if rights.may_abandon && !is_carried {
                    button.removed name="action" value="abandon" data-confirm="Abandon this draft?" { "Abandon" }
                }
                output {}
            }
        } @else {
            p.note { "Your token can only read. To review, sign in with a token that may land." }
        }
    }
}
