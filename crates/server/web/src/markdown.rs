//! Renders Markdown that anyone may have written.
//!
//! HTML in the source is shown as text. A link may lead only to the web, to an email address or into
//! the repository. An image is shown only if it is in the repository, because loading any other would
//! tell its host who is reading.

use std::collections::HashMap;
use std::io::Cursor;

use maud::{Markup, PreEscaped, html};
use percent_encoding::percent_decode_str;
use pulldown_cmark::{CodeBlockKind, CowStr, Event, Options, Parser, Tag, TagEnd};
use trunkline_model::{FileEntry, RepoPath};

use crate::link::{Place, encode, link};
use crate::text;

/// A longer text is shown as plain text.
const MARKDOWN_BYTES_MAX: usize = 256 << 10;
/// The parser visits every open list for each line, and cannot be cancelled. So a text whose lists or
/// quotes nest beyond this column is shown as plain text.
const NESTING_COLUMNS_MAX: usize = 160;
/// Keeps an author from giving a heading an id that the script relies on. `web.js` knows it too.
const HEADING_ID_PREFIX: &str = "heading-";

pub(crate) fn is_markdown(path: &RepoPath) -> bool {
    matches!(text::extension(path).as_str(), "md" | "markdown")
}

/// Whether a file is Markdown, and short enough to be rendered.
pub(crate) fn fits(path: &RepoPath, file: FileEntry) -> bool {
    is_markdown(path) && file.size <= MARKDOWN_BYTES_MAX as u64
}

/// Renders a file. Its relative links start from the file's folder.
pub(crate) fn document(source: &[u8], file: &Place) -> Markup {
    render(source, file, Event::SoftBreak)
}

/// Renders a message or a comment. Its relative links start from `root`, and its line breaks stay.
pub(crate) fn remark(source: &str, root: &Place) -> Markup {
    render(source.as_bytes(), root, Event::HardBreak)
}

fn render(source: &[u8], place: &Place, line_break: Event<'static>) -> Markup {
    let is_cut = source.len() > MARKDOWN_BYTES_MAX;
    let lines = source[..source.len().min(MARKDOWN_BYTES_MAX)].split(|byte| *byte == b'\n');
    let lines = lines.map(|line| text::name(line.strip_suffix(b"\r").unwrap_or(line)));
    let source = Vec::from_iter(lines).join("\n");
    if is_cut {
        return html! { pre.message { (source) "\n…" } };
    }
    if source.lines().any(is_nested_too_deeply) {
        return html! { pre.message { (source) } };
    }
    let options =
        Options::ENABLE_TABLES | Options::ENABLE_STRIKETHROUGH | Options::ENABLE_TASKLISTS;
    // An image that becomes a link must also end as a link.
    let mut image_ends = Vec::new();
    let mut anchor_counts = HashMap::<String, usize>::new();
    let events =
        Parser::new_ext(&source, options).into_offset_iter().map(|(event, range)| match event {
            // A page can hold many remarks, whose headings would share their ids.
            Event::Start(Tag::Heading { level, classes, attrs, .. }) if !place.path.is_root() => {
                let anchor = anchor(&source[range], options);
                let earlier = anchor_counts.entry(anchor.clone()).or_default();
                let suffix = if *earlier > 0 { format!("-{earlier}") } else { String::new() };
                *earlier += 1;
                let id = Some(format!("{HEADING_ID_PREFIX}{anchor}{suffix}").into());
                Event::Start(Tag::Heading { level, id, classes, attrs })
            }
            Event::Text(text) | Event::Html(text) | Event::InlineHtml(text) => {
                Event::Text(spelled_out(&text))
            }
            Event::Start(Tag::HtmlBlock) => Event::Start(Tag::Paragraph),
            Event::End(TagEnd::HtmlBlock) => Event::End(TagEnd::Paragraph),
            // The language would become a class, and the stylesheet's classes are not the author's to use.
            Event::Start(Tag::CodeBlock(_)) => {
                Event::Start(Tag::CodeBlock(CodeBlockKind::Indented))
            }
            Event::SoftBreak => line_break.clone(),
            Event::Start(Tag::Link { link_type, dest_url, title, id }) => {
                let is_email = link_type == pulldown_cmark::LinkType::Email;
                let dest_url =
                    if is_email { dest_url } else { link_target(&dest_url, place).into() };
                Event::Start(Tag::Link { link_type, dest_url, title: spelled_out(&title), id })
            }
            Event::Start(Tag::Image { link_type, dest_url, title, id }) => {
                let title = spelled_out(&title);
                let tag = match repository_path(&dest_url, place) {
                    Some(path) => {
                        let dest_url = link("image", place.at, &path).into();
                        Tag::Image { link_type, dest_url, title, id }
                    }
                    None => {
                        let dest_url = link_target(&dest_url, place).into();
                        Tag::Link { link_type, dest_url, title, id }
                    }
                };
                image_ends.push(tag.to_end());
                Event::Start(tag)
            }
            Event::End(TagEnd::Image) => Event::End(image_ends.pop().unwrap_or(TagEnd::Image)),
            other => other,
        });
    let mut buffer = vec![0; rendered_bytes_max(source.len())];
    let mut rendered = Cursor::new(&mut buffer[..]);
    if pulldown_cmark::html::write_html_io(&mut rendered, events).is_err() {
        return html! { pre.message { (source) } };
    }
    let length = rendered.position() as usize;
    html! { .prose { (PreEscaped(String::from_utf8_lossy(&buffer[..length]))) } }
}

/// The name that GitHub gives to the heading with this source, since documents link by that name.
fn anchor(heading: &str, options: Options) -> String {
    let words = Parser::new_ext(heading, options).filter_map(|event| match event {
        Event::Text(text) | Event::Code(text) => Some(text.to_lowercase().replace(' ', "-")),
        _ => None,
    });
    String::from_iter(words)
        .replace(|letter: char| !letter.is_alphanumeric() && !"-_".contains(letter), "")
}

/// The parser turns an entity such as `&rlm;` into its character, so parsed text is escaped once more.
fn spelled_out(parsed: &str) -> CowStr<'static> {
    Vec::from_iter(parsed.split('\n').map(|line| text::name(line.as_bytes()))).join("\n").into()
}

/// Whether the markers of lists and quotes at the start of a line reach too far to the right. Every
/// level of nesting moves the next marker by at least one column.
fn is_nested_too_deeply(line: &str) -> bool {
    let mut rest = line;
    loop {
        let word = rest.trim_start_matches([' ', '\t']);
        let after_digits = word.trim_start_matches(|it: char| it.is_ascii_digit());
        let after_list_marker = match after_digits.len() < word.len() {
            true => after_digits.strip_prefix(['.', ')']),
            false => {
                ["-", "+", "*", "[ ]", "[x]", "[X]"].iter().find_map(|it| word.strip_prefix(it))
            }
        };
        let after_list_marker =
            after_list_marker.filter(|it| it.is_empty() || it.starts_with([' ', '\t']));
        let Some(after_marker) = word.strip_prefix('>').or(after_list_marker) else { return false };
        rest = after_marker;
        let start = &line[..line.len() - rest.len()];
        if start.len() + 3 * start.matches('\t').count() > NESTING_COLUMNS_MAX {
            return true;
        }
    }
}

/// A table's missing cells and repeated references can make a short source very long. A source that
/// would pass this size is shown as plain text.
pub(crate) fn rendered_bytes_max(source_bytes: usize) -> usize {
    8 * source_bytes + 512
}

/// Where a link may lead. A link that is not allowed leads to the page that shows it.
fn link_target(address: &str, place: &Place) -> String {
    if is_web_address(address) || address.starts_with("mailto:") {
        return address.to_owned();
    }
    let fragment = address.split_once('#').map(|(_, name)| {
        let is_line = name.strip_prefix('L').is_some_and(|digits| digits.parse::<u32>().is_ok());
        let prefix = if is_line { "" } else { HEADING_ID_PREFIX };
        format!("#{prefix}{}", encode(&Vec::from_iter(percent_decode_str(name))))
    });
    match repository_path(address, place) {
        Some(path) => link("tree", place.at, &path) + &fragment.unwrap_or_default(),
        None => fragment.filter(|_| address.starts_with('#')).unwrap_or("#".into()),
    }
}

pub(crate) fn is_web_address(address: &str) -> bool {
    address.starts_with("https://") || address.starts_with("http://")
}

/// The path that a relative address names, if it stays inside the repository.
fn repository_path(address: &str, place: &Place) -> Option<Vec<u8>> {
    let address = address.split(['#', '?']).next().filter(|it| !it.is_empty())?;
    if address.contains(':') || address.starts_with("//") {
        return None;
    }
    let mut elements = Vec::from_iter(place.path.elements());
    elements.pop();
    if address.starts_with('/') {
        elements.clear();
    }
    let address = Vec::from_iter(percent_decode_str(address));
    for element in address.split(|byte| *byte == b'/') {
        match element {
            b"" | b"." => {}
            b".." => _ = elements.pop()?,
            name => elements.push(name),
        }
    }
    Some(elements.join(&b'/'))
}

#[cfg(test)]
mod tests {
    use trunkline_model::Seq;

    use super::*;

    fn rendered(source: &str) -> String {
        let file =
            Place { at: Seq(3).into(), path: RepoPath::new("docs/a.md").unwrap(), branch: None };
        document(source.as_bytes(), &file).into_string()
    }

    #[test]
    fn a_source_that_would_grow_too_much_is_shown_as_it_is() {
        let source =
            format!("{0}|\n{1}|\n{2}", "|a".repeat(300), "|-".repeat(300), "b\n".repeat(300));
        assert!(rendered(&source).len() < 2 * source.len());
        assert!(rendered("|a|b|\n|-|-|\n|c|d|").contains("<td>d</td>"));
    }

    #[test]
    fn only_deep_nesting_is_shown_as_it_is() {
        let is_plain = |source: String| rendered(&source).starts_with("<pre");
        // The padding keeps the rendered text below its own bound.
        let padded = |line: String| format!("{line}a\n\n{}", "text ".repeat(2000));
        for marker in ["* ", ">", "1. ", "-\t", "- [ ] "] {
            assert!(is_plain(padded(marker.repeat(200))) && !is_plain(padded(marker.repeat(20))));
        }
        assert!(is_plain((0..100).map(|level| format!("{}- a\n", "  ".repeat(level))).collect()));
        assert!(["-", "1", " "].iter().all(|it| !is_plain(padded(it.repeat(300)))));
    }

    #[test]
    fn links_and_images_stay_in_the_repository_or_are_plain_web_links() {
        for (source, expected) in [
            ("[x](b.md#top)", r#"<a href="/tree/3/docs/b.md#heading-top">"#),
            ("[x](b.rs#L12)", r#"<a href="/tree/3/docs/b.rs#L12">"#),
            ("[x](#token=a)", r##"<a href="#heading-token%3Da">"##),
            ("# Use `a.b`, *now*\n# Use ab now", r#"<h1 id="heading-use-ab-now-1">"#),
            ("[x](../src/a%20b.rs)", r#"<a href="/tree/3/src/a%20b.rs">"#),
            ("![x](/logo.png)", r#"<img src="/image/3/logo.png""#),
            ("![x](https://example.org/a.png)", r#"<a href="https://example.org/a.png">x</a>"#),
            ("<me@example.org>", r#"<a href="mailto:me@example.org">"#),
            ("[x](javascript:alert(1))", r##"<a href="#">"##),
            ("[x](&#106;avascript:alert(1))", r##"<a href="#">"##),
            ("<javascript:alert(1)>", r##"<a href="#">"##),
            ("![x](//example.org/a.png)", r##"<a href="#">x</a>"##),
            ("![x](%2e%2e/%2e%2e/sign-out)", r##"<a href="#">x</a>"##),
            ("<script>alert(1)</script>", "&lt;script&gt;"),
            ("a <b onclick=x>", "&lt;b onclick"),
            ("``` tag added\nx\n```", "<pre><code>x"),
            ("a\u{202e}b", r"a\u{202e}b"),
            ("a&#x202e;b&rlm;", r"a\u{202e}b\u{200f}"),
            ("[x](a '&rlm;')", r#"title="\u{200f}""#),
        ] {
            assert!(rendered(source).contains(expected), "{source}: {}", rendered(source));
        }
    }
}
