//! Prints hits in ripgrep's format, or as JSON lines.

use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use console::Style;
use trunkline_model::RepoPath;
use trunkline_protocol::{FoundLine, MatchedFile, SearchQuery};

use crate::error::Result;
use crate::render::{harmless, named};
use crate::ui::Ui;
use crate::working_copy::from_here;

/// A file or folder to search.
pub(super) struct Root {
    pub(super) typed: PathBuf,
    pub(super) path: RepoPath,
    pub(super) has_match: bool,
}

pub(super) struct Printer<'a> {
    ui: &'a Ui,
    query: &'a SearchQuery,
    pub(super) roots: Vec<Root>,
    shows_numbers: bool,
    /// The file and the number of the line that was printed last.
    last_line: Option<(RepoPath, u64)>,
}

impl<'a> Printer<'a> {
    pub(super) fn new(
        ui: &'a Ui,
        query: &'a SearchQuery,
        roots: Vec<Root>,
        shows_numbers: bool,
    ) -> Self {
        Printer {
            ui,
            query,
            roots,
            shows_numbers: shows_numbers || ui.is_terminal(),
            last_line: None,
        }
    }

    pub(super) fn print(&mut self, file: &MatchedFile) -> Result {
        self.roots.iter_mut().for_each(|root| root.has_match |= root.path.covers(&file.path));
        if self.ui.is_json() {
            return self.print_json(file);
        }
        let shown = self.shown_path(&file.path);
        if self.query.names_only {
            return self.print_pieces(&[(&shown, Style::new().magenta())]);
        }
        let is_only_file = matches!(&self.roots[..], [only] if only.path == file.path);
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

    /// As in ripgrep, a path starts as the argument that led to it was typed.
    fn shown_path(&self, path: &RepoPath) -> Vec<u8> {
        let absolute = |path: &RepoPath| Path::new("/").join(OsStr::from_bytes(path.as_bytes()));
        let root = self.roots.iter().find(|root| root.path.covers(path));
        // Other programs do not know `:/`, so they get the way from the current folder.
        let shown = match root.filter(|root| !root.typed.as_os_str().as_bytes().starts_with(b":/"))
        {
            Some(root) if root.path == *path => root.typed.clone(),
            Some(root) => root.typed.join(from_here(&absolute(path), &absolute(&root.path))),
            None => from_here(&absolute(path), &absolute(&self.query.glob_folder)),
        };
        shown.into_os_string().into_vec()
    }
}
