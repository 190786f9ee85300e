//! Applies the `.gitignore` and `.gitattributes` files above a folder's repository to a push.
//!
//! A clone of a folder lacks those files, and cannot be given them, because its trees are the trunk's.
//! So Git commits a secret that the trunk ignores, or that a filter should have encrypted, and nothing
//! can be taken off the trunk again. Each pushed file is therefore judged twice: by the rules that
//! its clone has, and by all rules. The push is refused if only the second judgement objects.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;

use bytes::Bytes;
use futures::TryStreamExt;
use trunkline_admission::Budget;
use trunkline_git_format::attributes::{Attributes, Conversions};
use trunkline_git_format::ignore::{IGNORE_FILE, IgnoreRules};
use trunkline_model::{ContentId, FileEntry, Name, RepoPath, resolve};
use trunkline_protocol::{Error, Result};

use super::commits::{PushedCommit, RULE_FILES, WrittenFile, is_plain};
use super::land::PushInProgress;
use crate::limits::MEMORY_PER_RULE_BYTE;

/// The push option that lands the files as they are.
pub(super) const SKIP_OPTION: &str = "skip-outer-rules";

/// What the rules above the folder ask of a file, beyond what its clone has done.
enum Objection {
    /// The `.gitignore` in this folder ignores the file.
    Ignored(RepoPath),
    Unconverted(Conversions),
}

type Texts = HashMap<ContentId, Bytes>;

impl PushInProgress<'_> {
    pub(super) async fn check_outer_rules(&self) -> Result<()> {
        let (folder, outer) = (self.repository.name.folder(), self.find_outer_rules().await?);
        if outer.is_empty() {
            return Ok(());
        }
        let mut texts = Texts::new();
        for commit in &self.chain.commits {
            let mut rules = BTreeMap::new();
            for (path, file) in outer.iter().chain(&commit.rule_files) {
                rules.insert(path.clone(), self.read(*file, &mut texts).await?);
            }
            let rule_bytes = rules.values().map(Bytes::len).sum::<usize>();
            let memory = self.payer.budget.reserve(MEMORY_PER_RULE_BYTE * rule_bytes).await?;
            let (folder, written) = (folder.clone(), commit.written.clone());
            let budget = self.payer.budget.clone();
            let judge = move || objections(&folder, &rules, &written, &budget);
            let objections = self.payer.compute(judge).await?;
            drop(memory);
            self.check_commit(commit, objections, &mut texts).await?;
        }
        Ok(())
    }

    async fn find_outer_rules(&self) -> Result<Vec<(RepoPath, FileEntry)>> {
        let mut paths = Vec::new();
        for folder in self.repository.name.folder().parents() {
            for name in RULE_FILES {
                paths.push(folder.join(&Name::new(name)?)?);
            }
        }
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        let (client, mut found) = (&self.payer.client, Vec::new());
        let view = client
            .view(self.branch.as_ref().map_or(self.trunk.head(), |branch| branch.known.head))
            .await?;
        for path in paths {
            let file = resolve(client, |trees| view.file(trees, &path)).await?;
            found.extend(file.filter(is_plain).map(|file| (path, file)));
        }
        Ok(found)
    }

    /// A file's bytes, from the push or else from the trunk.
    async fn read(&self, file: FileEntry, texts: &mut Texts) -> Result<Bytes> {
        if let Some(text) = self.chain.blobs.get(&file.content).or(texts.get(&file.content)) {
            return Ok(text.clone());
        }
        self.payer.budget.keep(self.payer.budget.reserve(2 * file.size as usize).await?);
        let pieces: Vec<Bytes> = self.payer.client.read_file(file).try_collect().await?;
        Ok(texts.entry(file.content).or_insert(pieces.concat().into()).clone())
    }

    async fn check_commit(
        &self,
        commit: &PushedCommit,
        objections: Vec<(usize, Objection)>,
        texts: &mut Texts,
    ) -> Result<()> {
        for (place, objection) in objections {
            let written = &commit.written[place];
            let Some(fault) = self.describe_fault(written, objection, texts).await? else {
                continue;
            };
            // A repeated push must not be refused for a commit that has landed.
            if self.find(commit.id).await?.is_some() {
                return Ok(());
            }
            let name = relative(&self.repository.name.folder(), &written.path);
            return Err(Error::invalid(format!(
                "{name:?} in commit {:.12} {fault}, which this clone cannot see; correct the \
                 commit, or push it as it is with `-o {SKIP_OPTION}`",
                commit.id.to_string()
            )));
        }
        Ok(())
    }

    /// `None` if the file is in the form that Git would have stored.
    async fn describe_fault(
        &self,
        WrittenFile { file, old, .. }: &WrittenFile,
        objection: Objection,
        texts: &mut Texts,
    ) -> Result<Option<String>> {
        let conversions = match objection {
            Objection::Ignored(folder) => {
                let rules = folder.join(&Name::new(IGNORE_FILE)?)?;
                return Ok(Some(format!("is ignored by the trunk's {rules:?}")));
            }
            Objection::Unconverted(conversions) => conversions,
        };
        if old.is_some_and(|old| old.content == file.content) {
            return Ok(None);
        }
        let mut known = Texts::from([(file.content, self.read(*file, texts).await?)]);
        let check = |old: Option<FileEntry>, known: Texts| {
            let (conversions, file) = (conversions.clone(), *file);
            self.payer.compute(move || {
                let read = |file: &FileEntry, take: &mut dyn FnMut(&[u8])| {
                    take(&known[&file.content]);
                    Ok::<_, Infallible>(())
                };
                let Ok(needed) = conversions.needed_by(&file, old, read);
                Ok(needed)
            })
        };
        let mut needed = check(None, known.clone()).await?;
        // The old version can excuse the new one's line ends, and is fetched only then.
        if let Some(old) = old.filter(|old| needed.is_some() && is_plain(old)) {
            known.insert(old.content, self.read(old, texts).await?);
            needed = check(Some(old), known).await?;
        }
        Ok(needed.map(|needed| format!("{needed}, says a .gitattributes above this folder")))
    }
}

/// The path of a file inside `folder`, as a clone of that folder has it.
fn relative(folder: &RepoPath, path: &RepoPath) -> RepoPath {
    let start = if folder.is_root() { 0 } else { folder.as_bytes().len() + 1 };
    RepoPath::new(&path.as_bytes()[start..]).expect("the end of a path is a path")
}

/// Gives each objection with its file's place in `written`.
fn objections(
    folder: &RepoPath,
    texts: &BTreeMap<RepoPath, Bytes>,
    written: &[WrittenFile],
    budget: &Budget,
) -> Result<Vec<(usize, Objection)>> {
    let mut on_trunk = Rules::parse(&RepoPath::root(), texts);
    let mut in_clone = Rules::parse(folder, texts);
    let mut found = Vec::new();
    for (place, WrittenFile { path, file, is_new, moved_from, .. }) in written.iter().enumerate() {
        budget.check_cancelled()?;
        let own_path = relative(folder, path);
        // A file that the clone's own rules ignore was added by force, and so was one that was ignored
        // before its move.
        if *is_new
            && moved_from.as_ref().is_none_or(|source| on_trunk.ignoring_folder(source).is_none())
            && let Some(ignoring_folder) = on_trunk.ignoring_folder(path)
            && in_clone.ignoring_folder(&own_path).is_none()
        {
            found.push((place, Objection::Ignored(ignoring_folder)));
        } else if is_plain(file) {
            let done = in_clone.attributes.of(&own_path).conversions;
            let mut missing = on_trunk.attributes.of(path).conversions.without(&done);
            if let Some(source) = moved_from {
                missing = missing.without(&on_trunk.attributes.of(source).conversions);
            }
            found.extend((!missing.is_empty()).then_some((place, Objection::Unconverted(missing))));
        }
    }
    Ok(found)
}

/// The rules of one repository, by paths that start at its root.
struct Rules {
    ignores: HashMap<RepoPath, IgnoreRules>,
    attributes: Attributes,
}

impl Rules {
    fn parse(root: &RepoPath, texts: &BTreeMap<RepoPath, Bytes>) -> Self {
        let (mut ignores, mut attributes) = (HashMap::new(), BTreeMap::new());
        for (path, text) in texts.iter().filter(|(path, _)| *path != root && root.covers(path)) {
            let path = relative(root, path);
            if path.elements().next_back() == Some(IGNORE_FILE.as_bytes()) {
                ignores.insert(path.parent().unwrap_or_default(), IgnoreRules::parse(text));
            } else {
                attributes.insert(path, text.to_vec());
            }
        }
        Rules { ignores, attributes: Attributes::parse(&attributes) }
    }

    /// The folder whose rules ignore a file. As in Git, the nearest rule decides, and nothing in an
    /// ignored folder can be let back in.
    fn ignoring_folder(&self, file: &RepoPath) -> Option<RepoPath> {
        let folders = file.parents().map(|folder| (folder, true));
        folders.chain([(file.clone(), false)]).find_map(|(path, is_folder)| {
            let (folder, is_ignored) = path.parents().find_map(|folder| {
                let rules = self.ignores.get(&folder)?;
                let verdict = rules.ignores(relative(&folder, &path).as_bytes(), is_folder)?;
                Some((folder, verdict))
            })?;
            is_ignored.then_some(folder)
        })
    }
}
