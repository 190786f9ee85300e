//! Prints hits in ripgrep's format, or as JSON lines.

use std::os::unix::ffi::OsStringExt;

use console::Style;
use trunkline_model::RepoPath;
use trunkline_protocol::{FoundLine, MatchedFile, SearchQuery};

use super::roots::RootGroup;
use crate::error::Result;
use crate::render::{harmless, named};
use crate::ui::Ui;

pub(super) struct Printer<'a> {
    ui: &'a Ui,
    query: &'a SearchQuery,
    /// The command's only argument. If that is a file, its lines are printed without its path.
    only_path: Option<&'a RepoPath>,
    pub(super) has_match: bool,
    shows_numbers: bool,
    /// The file and the number of the line that was printed last.
    last_line: Option<(RepoPath, u64)>,
}

impl<'a> Printer<'a> {
    pub(super) fn new(
        ui: &'a Ui,
        query: &'a SearchQuery,
        only_path: Option<&'a RepoPath>,
        shows_numbers: bool,
    ) -> Self {
        Printer {
            ui,
            query,
            only_path,
            has_match: false,
            shows_numbers: shows_numbers || ui.is_terminal(),
            last_line: None,
        }
    }

    pub(super) fn print(&mut self, group: &RootGroup<'_>, file: &MatchedFile) -> Result {
        let Some(shown) = group.shown_path(&file.path) else { return Ok(()) };
        self.has_match = true;
        if self.ui.is_json() {
            return self.print_json(file);
        }
        let shown = shown.into_os_string().into_vec();
        if self.query.names_only {
            return self.print_pieces(&[(&shown, Style::new().magenta())]);
        }
        let is_only_file = self.only_path == Some(&file.path);
        for line in &file.lines {
            let last = self.last_line.replace((file.path.clone(), line.number));
            let has_gap =
                last.is_some_and(|(path, number)| path != file.path || number + 1 != line.number);
            if has_gap && self.query.context_lines > 0 {
                self.ui.line("--")?;
            }
            self.print_line((!is_only_file).then_some(&shown), line)?;
        }
        Ok(())
    }

    fn print_line(&self, path: Option<&[u8]>, line: &FoundLine) -> Result {
        let separator: (&[u8], _) = (if line.is_context { b"-" } else { b":" }, Style::new());
        let (number, mut pieces) = (line.number.to_string(), Vec::with_capacity(8));
        if let Some(path) = path {
            pieces.extend([(path, Style::new().magenta()), separator.clone()]);
        }
        if self.shows_numbers {
            pieces.extend([(number.as_bytes(), Style::new().green()), separator]);
        }
        let style = |is_match| if is_match { Style::new().red().bold() } else { Style::new() };
        pieces.extend(line.pieces().into_iter().map(|(piece, is_match)| (piece, style(is_match))));
        if let Some((last, _)) = pieces.last_mut().filter(|_| self.ui.is_terminal()) {
            *last = last.strip_suffix(b"\r").unwrap_or(last);
        }
        self.print_pieces(&pieces)
    }

    /// A pipe gets the exact bytes. Text that is meant for a terminal has its control characters escaped.
    fn print_pieces(&self, pieces: &[(&[u8], Style)]) -> Result {
        if self.ui.is_terminal() || console::colors_enabled() {
            let styled = |(bytes, style): &(&[u8], Style)| {
                style.apply_to(harmless(&String::from_utf8_lossy(bytes))).to_string()
            };
            return self.ui.line(String::from_iter(pieces.iter().map(styled)));
        }
        pieces.iter().try_for_each(|(bytes, _)| self.ui.bytes(bytes))?;
        self.ui.bytes(b"\n")
    }

    fn print_json(&self, file: &MatchedFile) -> Result {
        let with_path = named("path", file.path.as_bytes());
        if self.query.names_only {
            return self.ui.json(&with_path);
        }
        file.lines.iter().try_for_each(|line| {
            let mut hit = with_path.clone();
            hit["line"] = line.number.into();
            hit["text"] = String::from_utf8_lossy(&line.text).into();
            if str::from_utf8(&line.text).is_err() {
                hit["text_base64"] = named("text", &line.text)["text_base64"].take();
            }
            if line.is_context {
                hit["context"] = true.into();
            }
            self.ui.json(&hit)
        })
    }
}
