use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use console::style;
use futures::TryStreamExt;
use serde_json::{Value, json};
use trunkline_client::Client;
use trunkline_model::{Layer, RefName, RepoPath, Seq};
use trunkline_protocol::{Blame, BlameRequest, Error, MissingVersion, NewChangeset, Summary};
use trunkline_working_copy::{LineSource, LocalWriter, WorkingCopyHost, short_id};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::At;
use crate::named_revision::NamedRevision;
use crate::render::{self, harmless, named, summary_json};
use crate::working_copy::{CurrentWorkingCopy, commit_json, locate};

/// Show which change last wrote each line of a file
///
/// In a working copy, this shows the file as it is there, with your local commits and uncommitted
/// edits. Elsewhere it shows the file at the head. Blame follows the file across renames.
/// A land with a `?` may have got its lines from an earlier version that is purged or too large.
#[derive(clap::Args)]
pub struct Args {
    /// The file. In a working copy the path is relative to the current folder; elsewhere it starts
    /// at the repository's root
    path: PathBuf,
    #[command(flatten)]
    at: At,
}

/// A file's text, and what last wrote each of its lines.
#[derive(Default)]
struct BlamedFile {
    text: Vec<u8>,
    writers: Vec<Writer>,
    /// Newest first.
    lands: Vec<Summary>,
    missing_versions: Vec<MissingVersion>,
    commits: Vec<NewChangeset>,
    /// The draft or the candidate that is checked out.
    layer: Option<Layer>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Writer {
    Land(Seq),
    Local(LocalWriter),
}

pub fn run(context: &Context, Args { path, at }: Args) -> Result {
    let path = locate(&path)?;
    let current = (!at.is_given()).then(|| CurrentWorkingCopy::if_inside(context));
    let file = match current.transpose()?.flatten() {
        Some(current) => blame_working_file(context, &current, &path)?,
        None => {
            let client = context.client()?;
            let seq = context.block_on(at.resolve(&client))?;
            context.block_on(blame_landed_file(&client, seq, &path))?
        }
    };
    if file.text.contains(&0) {
        return Err(CommandError::failed(format!("{path:?} is not text"))
            .hint("`trunkline log PATH` lists its lands"));
    }
    let branch = context.branch_of(file.lands.first().map_or(Seq::ZERO, |newest| newest.seq))?;
    let name = |seq| NamedRevision::new(seq, branch.as_ref()).text();
    if let Some(warning) = MissingVersion::describe(&file.missing_versions, name) {
        context.ui.note(format_args!("warning: {warning}"));
    }
    match context.ui.is_json() {
        true => context.ui.json(&file.to_json(branch.as_ref())),
        false => print(context, &file, branch.as_ref()),
    }
}

async fn blame_landed_file(client: &Client, at: Seq, path: &RepoPath) -> Result<BlamedFile> {
    let Blame { file, lines, lands, missing_versions } =
        client.blame(BlameRequest { at, path: path.clone() }).await?;
    let text = client.read_file(file).try_collect::<Vec<_>>().await?.concat();
    let writers = lines.into_iter().map(Writer::Land).collect();
    let missing_versions = missing_versions.unwrap_or_default();
    Ok(BlamedFile { text, writers, lands, missing_versions, ..BlamedFile::default() })
}

fn blame_working_file(
    context: &Context,
    current: &CurrentWorkingCopy<'_>,
    path: &RepoPath,
) -> Result<BlamedFile> {
    let working_copy = current.open_to_read()?;
    let (history, base) = (working_copy.local_history(path)?, working_copy.origin().base);
    let has_landed =
        history.revisions.is_empty() || current.host.is_file(base, &history.base_path)?;
    let mut landed = BlamedFile::default();
    if has_landed {
        let client = current.host.client()?;
        landed = context.block_on(blame_landed_file(client, base, &history.base_path))?;
    }
    let missing = || Error::not_found(format!("this working copy has no file {path:?}"));
    let lines = working_copy.attribute_lines(&history, has_landed.then_some(landed.text))?;
    let (text, sources) = lines.ok_or_else(missing)?;
    let writer = |source| match source {
        LineSource::Base(index) => landed.writers.get(index).copied(),
        LineSource::Local(writer) => Some(Writer::Local(writer)),
    };
    let writers: Option<Vec<_>> = sources.into_iter().map(writer).collect();
    let writers = writers.ok_or_else(|| CommandError::failed("the blame has too few lines"))?;
    let used = HashSet::<_>::from_iter(writers.iter().copied());
    landed.lands.retain(|land| used.contains(&Writer::Land(land.seq)));
    landed.missing_versions.retain(|version| used.contains(&Writer::Land(version.counted_as)));
    let commits = working_copy.applied_commits().to_vec();
    Ok(BlamedFile {
        text,
        writers,
        lands: landed.lands,
        missing_versions: landed.missing_versions,
        commits,
        layer: working_copy.origin().draft,
    })
}

impl BlamedFile {
    fn lines(&self) -> impl Iterator<Item = (&[u8], &Writer)> {
        let texts = self.text.split_inclusive(|byte| *byte == b'\n');
        texts.map(|line| line.strip_suffix(b"\n").unwrap_or(line)).zip(&self.writers)
    }

    /// The lands whose lines a missing version may have written.
    fn doubtful_lands(&self) -> HashSet<Seq> {
        self.missing_versions.iter().map(|version| version.counted_as).collect()
    }

    /// The local commits that wrote a line, with their indexes.
    fn writing_commits(&self) -> impl Iterator<Item = (usize, &NewChangeset)> {
        let commits = self.commits.iter().enumerate().rev();
        commits
            .filter(|(index, _)| self.writers.contains(&Writer::Local(LocalWriter::Commit(*index))))
    }

    /// A line that has not landed has a `seq` of null, and names its local commit if it has one.
    fn to_json(&self, branch: Option<&RefName>) -> Value {
        let doubtful = self.doubtful_lands();
        let line = |(text, writer): (_, &Writer)| {
            let mut line = named("text", text);
            if let Writer::Land(seq) = writer {
                if doubtful.contains(seq) {
                    line["may_be_older"] = true.into();
                }
                return NamedRevision::new(*seq, branch).add_to(line);
            }
            line["seq"] = Value::Null;
            if let Writer::Local(LocalWriter::Commit(index)) = writer {
                line["change_id"] = json!(self.commits[*index].change_id);
            } else if *writer == Writer::Local(LocalWriter::Layer) {
                line["revision"] = json!(self.layer.map(|layer| layer.to_string()));
            }
            line
        };
        let mut body = json!({
            "lines": self.lines().map(line).collect::<Value>(),
            "lands": self.lands.iter().map(|land| summary_json(land, branch)).collect::<Value>(),
            "commits": self.writing_commits().map(|(_, it)| commit_json(it)).collect::<Value>(),
        });
        if !self.missing_versions.is_empty() {
            let describe = |version: &MissingVersion| {
                NamedRevision::new(version.seq, branch).add_to(json!({"cause": version.cause()}))
            };
            body["missing_versions"] = self.missing_versions.iter().map(describe).collect();
        }
        body
    }
}

fn print(context: &Context, file: &BlamedFile, branch: Option<&RefName>) -> Result {
    let (mut columns, doubtful) = (HashMap::new(), file.doubtful_lands());
    for Summary { seq, header, .. } in &file.lands {
        let day = render::time(header.time).split(' ').next().unwrap_or_default().to_owned();
        let name = harmless(&header.author_names()).into_owned();
        let mark = if doubtful.contains(seq) { "?" } else { "" };
        let id = format!("{mark}{}", NamedRevision::new(*seq, branch).text());
        columns.insert(Writer::Land(*seq), [id, day, name]);
    }
    for (index, commit) in file.writing_commits() {
        columns.insert(
            Writer::Local(LocalWriter::Commit(index)),
            [short_id(commit), "not landed".into(), "".into()],
        );
    }
    let layer = file.layer.map(|layer| layer.to_string()).unwrap_or_default();
    for (writer, id, state) in [
        (LocalWriter::Layer, layer, "not landed"),
        (LocalWriter::Uncommitted, String::new(), "uncommitted"),
    ] {
        if file.writers.contains(&Writer::Local(writer)) {
            columns.insert(Writer::Local(writer), [id, state.into(), String::new()]);
        }
    }
    let width = |at: usize| columns.values().map(|it| it[at].chars().count()).max().unwrap_or(0);
    let [id_width, day_width, name_width] = [0, 1, 2].map(width);
    let label = |[id, day, name]: &[String; 3]| {
        let (id, day) = (format!("{id:>id_width$}"), format!("{day:day_width$}"));
        let name = format!("{name:name_width$}");
        format!("{} {} {}", style(id).yellow(), style(day).cyan(), style(name).green())
    };
    let labels: HashMap<_, _> = columns.iter().map(|(writer, it)| (writer, label(it))).collect();
    let number_width = file.writers.len().to_string().len();
    context.ui.page();
    for (number, (text, writer)) in (1..).zip(file.lines()) {
        let label = labels.get(writer).map_or("", String::as_str);
        context.ui.line(format_args!(
            "{label} {number:>number_width$}: {}",
            harmless(&String::from_utf8_lossy(text))
        ))?;
    }
    Ok(())
}
