use std::path::{Path, PathBuf};

use console::style;
use serde_json::{Value, json};
use trunkline_model::{FileChange, Mode, PathEntry, RepoPath, Revision, Selection, resolve};
use trunkline_protocol::{Error, ManifestRequest};

use crate::context::Context;
use crate::error::Result;
use crate::flags::{self, AtRevision};
use crate::named_revision::NamedRevision;
use crate::render::{harmless, named};
use crate::working_copy::locate;

const PAGE_ENTRIES: usize = 10_000;

/// List a folder of the trunk or of a draft
#[derive(clap::Args)]
pub struct Args {
    /// The folder. In a working copy the path is relative to the current folder; elsewhere it
    /// starts at the repository's root [default: .]
    path: Option<PathBuf>,
    /// List every file beneath the folder, with its path from there, like `git ls-tree -r`
    #[arg(short = 'R', short_alias = 'r', long)]
    recursive: bool,
    /// Also show sizes
    #[arg(short, long)]
    long: bool,
    #[command(flatten)]
    at: AtRevision,
}

pub async fn run(context: &Context, args: Args) -> Result {
    let (client, folder) =
        (context.client()?, locate(args.path.as_deref().unwrap_or(Path::new("")))?);
    let at = flags::resolve(args.at.at, &client).await?;
    let view = client.view(at).await?;
    let branch = client.branch_of(view.seq()).await?;
    let named = |revision: Revision| NamedRevision::new(revision, branch.as_ref());
    context.ui.page();
    let mut entries = Vec::new();
    let mut print = |name: &[u8], found: &PathEntry| match found {
        _ if context.ui.is_json() => {
            entries.push(entry_json(name, found));
            Ok(())
        }
        PathEntry::File(file) if args.long => {
            context.ui.line(format_args!("{:>12}  {}", file.size, entry(name, found)))
        }
        _ if args.long => context.ui.line(format_args!("{:14}{}", "", entry(name, found))),
        _ => context.ui.line(entry(name, found)),
    };
    let missing =
        || Error::not_found(format!("there is no folder {folder:?} at {}", named(at).text()));
    if args.recursive {
        let found = resolve(&client, |trees| view.find(trees, &folder)).await?;
        found.filter(|found| *found == PathEntry::Folder).ok_or_else(missing)?;
        let name_start = folder.as_bytes().len() + usize::from(!folder.is_root());
        let (selection, mut next) = (Selection::from(vec![folder]), Some(RepoPath::root()));
        while let Some(after) = next {
            let (since, selection) = (Revision::EMPTY, selection.clone());
            let page = client
                .manifest_page(ManifestRequest { at, since, selection, after, outer_name: None })
                .await?;
            for FileChange { path, file } in page.items {
                let name = path.as_bytes().get(name_start..).unwrap_or_default();
                file.map(|file| print(name, &PathEntry::File(file))).transpose()?;
            }
            next = page.next;
        }
    } else {
        let mut next = Some(None);
        while let Some(after) = next {
            let page =
                resolve(&client, |trees| view.list(trees, &folder, after.as_ref(), PAGE_ENTRIES));
            let page = page.await?.ok_or_else(missing)?;
            page.items.iter().try_for_each(|(name, found)| print(name.as_bytes(), found))?;
            next = page.next.map(Some);
        }
    }
    if context.ui.is_json() {
        context.ui.json(
            &named(Revision::with_layer(view.seq(), at.layer()))
                .over(view.seq())
                .add_to(json!({"entries": entries, "next": null})),
        )?;
    }
    Ok(())
}

fn entry(name: &[u8], found: &PathEntry) -> String {
    let name = String::from_utf8_lossy(name);
    let name = style(harmless(&name));
    match found {
        PathEntry::Folder => format!("{}/", name.blue().bold()),
        PathEntry::File(file) => match file.mode {
            Mode::File => name.to_string(),
            Mode::Exec => name.green().to_string(),
            Mode::Symlink | Mode::Gitlink => name.cyan().to_string(),
        },
    }
}

fn entry_json(name: &[u8], found: &PathEntry) -> Value {
    let mut entry = named("name", name);
    (entry["mode"], entry["size"]) = match found {
        PathEntry::Folder => (json!("dir"), json!(0)),
        PathEntry::File(file) => (json!(file.mode), json!(file.size)),
    };
    entry
}
