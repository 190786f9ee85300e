//! Shows edits: their totals, and a card with the diff of each.

use http::Uri;
use maud::{Markup, html};
use trunkline_model::RefName;

use crate::code::{line_pager, mode_name, mode_tag};
use crate::diff::{Excerpt, Numbers, Stretch};
use crate::edits::{Body, Edit};
use crate::highlight::Colours;
use crate::link::{link, query, with_query};
use crate::markdown::is_markdown;
use crate::text;

/// What a page adds to its diffs.
pub(crate) trait Annotations {
    /// The content of the cell that holds a line's number.
    fn number(&self, _edit: &Edit, _side: Side, number: usize) -> Markup {
        html! { (number) }
    }

    /// What goes beneath a line.
    fn after_line(&mut self, _edit: &Edit, _side: Side, _number: usize) -> Option<Markup> {
        None
    }

    /// What goes at the end of a file's card.
    fn after_file(&mut self, _edit: &Edit) -> Markup {
        html! {}
    }
}

/// For a page that adds nothing.
impl Annotations for () {}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Side {
    Old,
    New,
}

/// Renders the edits of one page.
pub(crate) struct DiffView<'a> {
    pub(crate) uri: &'a Uri,
    /// The address of the page with all files. A file's own page has the file's path after it.
    pub(crate) address: String,
    pub(crate) is_one_file: bool,
    /// The release branch that the change is for.
    pub(crate) branch: Option<&'a RefName>,
    pub(crate) colours: Colours,
}

impl DiffView<'_> {
    fn is_unified(&self) -> bool {
        query(self.uri, "view") == b"unified"
    }

    /// The totals, and a list of the files. `is_complete` is false if other pages hold more files.
    pub(crate) fn summary(&self, edits: &[Edit], is_complete: bool) -> Markup {
        let diffs = edits.iter().filter_map(|edit| match &edit.body {
            Body::Diff(diff) => Some((u64::from(diff.added), u64::from(diff.removed))),
            _ => None,
        });
        let (added, removed) = diffs.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let uncounted = edits.iter().filter(|edit| edit.is_uncounted()).count();
        let here = self.uri.path();
        html! {
            .totals {
                details open[(2..=12).contains(&edits.len())] {
                    summary {
                        " " b { (text::count(edits.len() as u64, "file")) }
                        @if !is_complete { " on this page" }
                        " " span.added { "+" (added) } " " span.removed { "−" (removed) }
                        @if uncounted > 0 { ", not counting " (text::count(uncounted as u64, "file")) }
                    }
                    ul {
                        @for (index, edit) in edits.iter().enumerate() {
                            li { a href={ "#file-" (index) } { (text::name(edit.path.as_bytes())) } (kind(edit)) (counts(edit)) }
                        }
                    }
                }
                nav.tabs {
                    @if self.is_one_file {
                        a href=(with_query(&self.address, self.uri, &[("from", ""), ("lines", "")])) { "All files" }
                    }
                    @for (name, value) in [("Side by side", ""), ("Unified", "unified")] {
                        @let is_current = self.is_unified() != value.is_empty();
                        a href=(with_query(here, self.uri, &[("view", value)])) aria-current=[is_current.then_some("page")] { (name) }
                    }
                }
            }
        }
    }

    pub(crate) fn cards(&mut self, edits: &[Edit], annotations: &mut impl Annotations) -> Markup {
        html! {
            @for (index, edit) in edits.iter().enumerate() {
                @let has_more = matches!(&edit.body, Body::Diff(diff) if diff.has_more);
                @let cuts_a_change = matches!(&edit.body, Body::Diff(diff) if diff.cuts_a_change);
                @let own_page = format!("{}/{}", self.address, crate::link::encode(edit.path.as_bytes()));
                details.card #{ "file-" (index) } open {
                    (self.caption(edit, &own_page))
                    @for warning in &edit.warnings { p.note.warning { (warning) } }
                    @if cuts_a_change {
                        p.note.warning {
                            "A changed line is cut off, because it is too long. To see all of it, run "
                            code { "trunkline diff --from " (text::revision(edit.old_at, self.branch)) " --to " (text::revision(edit.new_at, self.branch)) } "."
                        }
                    }
                    @match &edit.body {
                        Body::Note(note) => p.note { (note) },
                        Body::Images => (images(edit)),
                        Body::Diff(excerpt) => (self.table(edit, excerpt, annotations)),
                        Body::Elsewhere | Body::Texts(_) => {},
                    }
                    @if !self.is_one_file && (has_more || matches!(edit.body, Body::Elsewhere)) {
                        a.note href=(with_query(&own_page, self.uri, &[("after", "")])) { "Show the whole diff" }
                    }
                    (annotations.after_file(edit))
                }
                @if self.is_one_file { (line_pager(self.uri, has_more)) }
            }
        }
    }

    fn caption(&self, edit: &Edit, own_page: &str) -> Markup {
        let shown_at = if edit.new.is_some() { edit.new_at } else { edit.old_at };
        let file_page = link("tree", shown_at, edit.path.as_bytes());
        let is_edited_text = edit.old.and(edit.new).is_some() && matches!(edit.body, Body::Diff(_));
        html! {
            summary.caption {
                a.path href=(file_page) { (text::name(edit.path.as_bytes())) }
                (kind(edit))
                @match (edit.old, edit.new) {
                    (Some(old), Some(new)) if old.mode != new.mode => {
                        span.tag { (mode_name(old.mode)) " → " (mode_name(new.mode)) }
                    },
                    (_, Some(new)) => (mode_tag(new.mode)),
                    _ => {},
                }
                (counts(edit))
                @if edit.new.is_some() && is_markdown(&edit.path) { a href=(file_page) { "Preview" } }
                @if is_edited_text {
                    a href=(with_query(own_page, self.uri, &[("after", ""), ("from", ""), ("lines", "all")])) { "All lines" }
                }
            }
        }
    }

    fn table(
        &mut self,
        edit: &Edit,
        excerpt: &Excerpt,
        annotations: &mut impl Annotations,
    ) -> Markup {
        // A file that is new or deleted has only one side.
        let is_split = !self.is_unified() && edit.old.and(edit.new).is_some();
        html! {
            .code { table.diff.split[is_split] {
                @if is_split { colgroup { col.number; col; col.number; col; } }
                @for stretch in &excerpt.stretches {
                    tbody { (self.rows(edit, stretch, is_split, annotations)) }
                }
            } }
        }
    }

    fn rows(
        &mut self,
        edit: &Edit,
        stretch: &Stretch,
        is_split: bool,
        annotations: &mut impl Annotations,
    ) -> Markup {
        let lines = stretch.lines.iter().zip(&stretch.marks);
        let painted = Vec::from_iter(lines.map(|(line, marks)| self.colours.paint(line, marks)));
        let unified = || (0..painted.len()).map(|index| [Some(index); 2]).collect();
        let rows: Vec<_> = if is_split { stretch.side_by_side() } else { unified() };
        let class = |index: Option<usize>| match index.map(|index| stretch.numbers[index]) {
            None => Some("gap"),
            Some(Numbers { old: None, .. }) => Some("add"),
            Some(Numbers { new: None, .. }) => Some("del"),
            Some(_) => None,
        };
        html! {
            @for [left, right] in rows {
                @let old = left.and_then(|index| stretch.numbers[index].old);
                @let new = right.and_then(|index| stretch.numbers[index].new);
                @let sides = [(Side::Old, left, old), (Side::New, right, new)];
                tr {
                    @for (side, index, number) in sides {
                        th class=[class(index)] { @if let Some(number) = number { (annotations.number(edit, side, number)) } }
                        @if is_split || side == Side::New {
                            td class=[class(index)] { @if let Some(index) = index { .line { (painted[index]) } } }
                        }
                    }
                }
                @let [under_old, under_new] = sides.map(|(side, _, number)| annotations.after_line(edit, side, number?));
                @if under_old.is_some() || under_new.is_some() {
                    @let [under_old, under_new] = [under_old, under_new].map(Option::unwrap_or_default);
                    tr.remarks {
                        @if is_split {
                            td colspan="2" { (under_old) } td colspan="2" { (under_new) }
                        } @else {
                            td colspan="3" { (under_old) (under_new) }
                        }
                    }
                }
            }
        }
    }
}

fn kind(edit: &Edit) -> Markup {
    html! {
        @match (edit.old, edit.new, &edit.source) {
            (_, _, Some(source)) => span.tag {
                (if source.is_deleted { "renamed from " } else { "from " }) (text::name(source.path.as_bytes()))
            },
            (None, Some(_), _) => span.tag.added { "new" },
            (Some(_), None, _) => span.tag.removed { "deleted" },
            _ => {},
        }
    }
}

fn counts(edit: &Edit) -> Markup {
    html! {
        span.counts {
            @if let Body::Diff(diff) = &edit.body {
                span.added { "+" (diff.added) } " " span.removed { "−" (diff.removed) }
            } @else if let Some(file) = edit.new {
                (text::size(file.size))
            }
        }
    }
}

fn images(edit: &Edit) -> Markup {
    let sides = [
        ("Before", edit.old, edit.old_at, edit.old_path()),
        ("After", edit.new, edit.new_at, &edit.path),
    ];
    html! {
        .images {
            @for (name, file, at, path) in sides {
                @if let Some(file) = file {
                    figure {
                        figcaption { (name) span.faint { (text::size(file.size)) } }
                        img src=(link("image", at, path.as_bytes())) alt=(name) loading="lazy";
                    }
                }
            }
        }
    }
}
