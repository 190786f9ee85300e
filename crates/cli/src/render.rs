//! How the trunk's paths, files and lands look, as text and in the HTTP API's JSON.

use std::borrow::Cow;
use std::fmt::Display;

use base64::prelude::{BASE64_STANDARD, Engine};
use console::style;
use serde_json::{Value, json};
use time::OffsetDateTime;
use trunkline_model::{RefName, Timestamp, is_deceptive};
use trunkline_protocol::Summary;

use crate::named_revision::NamedRevision;

/// A number with its noun.
pub fn count(number: impl ToString, noun: &str) -> String {
    let number = number.to_string();
    format!("{number} {noun}{}", if number == "1" { "" } else { "s" })
}

/// Escapes control characters and those that reorder or hide text, so that text from the repository can
/// neither command a terminal nor mislead its reader.
pub fn harmless(text: &str) -> Cow<'_, str> {
    if !text.contains(is_deceptive) {
        return text.into();
    }
    let escape = |c: char| if is_deceptive(c) { c.escape_default().to_string() } else { c.into() };
    text.chars().map(escape).collect::<String>().into()
}

/// Like [`harmless`], for text of several lines.
pub fn harmless_lines(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(harmless)).join("\n")
}

/// An object with the field `name` if the bytes are UTF-8, and otherwise `name_base64`.
pub fn named(name: &str, bytes: &[u8]) -> Value {
    let mut body = json!({});
    add_named(&mut body, name, bytes);
    body
}

/// Adds the field of [`named`] to an object.
pub fn add_named(body: &mut Value, name: &str, bytes: &[u8]) {
    match std::str::from_utf8(bytes) {
        Ok(text) => body[name] = text.into(),
        Err(_) => body[format!("{name}_base64")] = BASE64_STANDARD.encode(bytes).into(),
    }
}

/// Formats a time in UTC, to the minute.
pub fn time(time: Timestamp) -> String {
    match OffsetDateTime::from_unix_timestamp(time.0) {
        Ok(at) => format!("{} {:02}:{:02}", at.date(), at.hour(), at.minute()),
        Err(_) => format!("{} s", time.0),
    }
}

/// Formats a landed change as one line. `branch` is the one whose history is being read.
pub fn summary_line(summary: &Summary, branch: Option<&RefName>) -> impl Display {
    let Summary { seq, header, .. } = summary;
    let name = header.author_names();
    let subject = harmless(header.message.lines().next().unwrap_or_default());
    let (seq, when) = (
        style(NamedRevision::new(*seq, branch).text()).yellow().bold(),
        style(time(header.time)).cyan(),
    );
    format!("{seq}  {when}  {}  {subject}", style(harmless(&name)).green())
}

/// A landed change as JSON, without its files.
pub fn summary_json(summary: &Summary, branch: Option<&RefName>) -> Value {
    let Summary { seq, id, header, change_count } = summary;
    let mut body = json!({
        "seq": seq,
        "id": id,
        "change_id": header.change_id,
        "author": header.author,
        "landed_by": header.landed_by,
        "time": header.time,
        "message": header.message,
        "change_count": change_count,
    });
    if !header.co_authors().is_empty() {
        body["co_authors"] = header.co_authors().into();
    }
    if let Some(reason) = header.extensions.text(trunkline_model::Extensions::POLICY_OVERRIDE) {
        body["override"] = reason.into();
    }
    NamedRevision::new(*seq, branch).add_names_to(body)
}

/// Rows whose columns line up. Cells may be coloured.
pub fn table(rows: &[Vec<String>]) -> String {
    let width = |column: usize| {
        let cells = rows.iter().filter_map(|row| row.get(column));
        cells.map(|cell| console::measure_text_width(cell)).max().unwrap_or(0)
    };
    let widths = Vec::from_iter((0..rows.iter().map(Vec::len).max().unwrap_or(0)).map(width));
    let line = |row: &Vec<String>| {
        let pad = |(column, cell): (usize, &String)| {
            console::pad_str(cell, widths[column], console::Alignment::Left, None).into_owned()
        };
        Vec::from_iter(row.iter().enumerate().map(pad)).join("  ").trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}
