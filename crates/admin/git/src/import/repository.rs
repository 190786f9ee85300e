//! Reads a Git repository through Git's own plumbing commands.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsStr;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use super::LeftOut;
use crate::GitError;

/// How many Git processes share one kind of work.
pub(super) fn process_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

/// A Git object's id, in hexadecimal.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct GitId(pub(super) Box<str>);

impl GitId {
    /// Names the root folder of this commit.
    pub(super) fn tree_of_commit(&self) -> GitId {
        GitId(format!("{self}^{{tree}}").into())
    }
}

impl std::fmt::Display for GitId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// A repository on this machine, bare or not.
#[derive(Clone)]
pub(super) struct Repository {
    path: PathBuf,
}

impl Repository {
    /// Refuses a folder within a repository. Git would silently use the whole repository, and an
    /// import cannot be undone.
    pub(super) fn open(path: &Path) -> Result<Self, GitError> {
        let repository = Repository { path: path.to_owned() };
        let prefix = repository.command(["rev-parse", "--show-prefix"]).output();
        // If the path is not a repository at all, `first_parents` reports that.
        if !prefix?.stdout.trim_ascii().is_empty() {
            return Err(GitError::NotTheRoot(repository.path));
        }
        Ok(repository)
    }

    /// The commits on the first-parent chain of `reference`, oldest first.
    pub(super) fn first_parents(&self, reference: &str) -> Result<Vec<GitId>, GitError> {
        let commit = format!("{reference}^{{commit}}");
        let arguments =
            ["rev-list", "--first-parent", "--reverse", "--end-of-options", &commit, "--"];
        let output = self.command(arguments).env("LC_ALL", "C").output()?;
        let reason = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        // Git only warns, and prefers a tag to a branch. `HEAD` always means the checked-out commit.
        let ambiguous = reason.lines().find_map(|line| {
            line.strip_prefix("warning: refname '")?.strip_suffix("' is ambiguous.")
        });
        if let Some(name) = ambiguous.filter(|name| *name != "HEAD") {
            return Err(GitError::AmbiguousName(name.to_owned()));
        }
        if !output.status.success() {
            return Err(GitError::NoHistory {
                path: self.path.clone(),
                reference: reference.to_owned(),
                reason,
            });
        }
        Ok(String::from_utf8_lossy(&output.stdout).lines().map(|line| GitId(line.into())).collect())
    }

    /// The commits of each branch that matches a pattern, except the branch that `reference` names. An
    /// ordinary clone has most branches only as those of `origin`, so they count too, and come first.
    pub(super) fn branches(
        &self,
        patterns: &[String],
        reference: &str,
    ) -> io::Result<BTreeMap<String, Vec<GitId>>> {
        let imported = self.full_name(reference)?;
        let (mut branches, mut trunk) = (BTreeMap::<String, Vec<GitId>>::new(), None);
        for (flag, folder, remote) in
            [("--remotes", "refs/remotes/origin/", "origin/"), ("--list", "refs/heads/", "")]
        {
            trunk = trunk.or(imported.strip_prefix(folder));
            for pattern in patterns {
                let pattern = format!("{remote}{pattern}");
                let listing = self.output(&[
                    "branch",
                    "--list",
                    flag,
                    "--no-column",
                    "--format=%(objectname) %(refname)",
                    "--",
                    &pattern,
                ])?;
                let refs = listing.lines().filter_map(|line| line.split_once(' '));
                for (id, name) in
                    refs.filter_map(|(id, name)| Some((id, name.strip_prefix(folder)?)))
                {
                    branches.entry(name.to_owned()).or_default().push(GitId(id.into()));
                }
            }
        }
        branches.retain(|name, _| name != "HEAD" && Some(name.as_str()) != trunk);
        Ok(branches)
    }

    fn full_name(&self, reference: &str) -> io::Result<String> {
        let arguments =
            ["rev-parse", "--symbolic-full-name", "--verify", "--end-of-options", reference];
        Ok(self.output(&arguments)?.trim().to_owned())
    }

    /// The parents of each commit that `git rev-list` lists for these arguments.
    pub(super) fn parents(&self, arguments: &[&str]) -> io::Result<HashMap<GitId, Vec<GitId>>> {
        let listing = self.output(&[&["rev-list", "--parents"], arguments, &["--"]].concat())?;
        let lines = listing.lines().map(|line| line.split(' ').map(|id| GitId(id.into())));
        Ok(lines.filter_map(|mut ids| Some((ids.next()?, ids.collect()))).collect())
    }

    /// Whether `other` is `commit` or one of its ancestors.
    pub(super) fn includes(&self, commit: &GitId, other: &GitId) -> io::Result<bool> {
        Ok(commit == other
            || self.output(&["rev-list", "-1", &format!("{commit}..{other}"), "--"])?.is_empty())
    }

    /// The name of the local branch `reference`, if `origin` has commits on that branch which `tip` lacks.
    pub(super) fn behind_origin(&self, reference: &str, tip: &GitId) -> io::Result<Option<String>> {
        let full_name = self.full_name(reference)?;
        let Some(name) = full_name.strip_prefix("refs/heads/") else { return Ok(None) };
        let branches = self.branches(&[name.to_owned()], &tip.0)?;
        let Some(remote) = branches.get(name).and_then(|tips| tips.first()) else {
            return Ok(None);
        };
        Ok((!self.includes(tip, remote)?).then(|| name.to_owned()))
    }

    /// The object that each tag names, by the tag's name.
    pub(super) fn tags(&self) -> io::Result<BTreeMap<String, GitId>> {
        let listing = self.output(&[
            "for-each-ref",
            "--format=%(objectname) %(refname:lstrip=2)",
            "refs/tags",
        ])?;
        let refs = listing.lines().filter_map(|line| line.split_once(' '));
        Ok(refs.map(|(id, name)| (name.to_owned(), GitId(id.into()))).collect())
    }

    /// The number of files in a commit's tree.
    pub(super) fn count_files(&self, commit: &GitId) -> io::Result<u64> {
        // Each file prints as one line with only its mode.
        Ok(self.output(&["ls-tree", "-r", "--format=%(objectmode)", &commit.0])?.lines().count()
            as u64)
    }

    /// Whether a commit has a `.gitmodules` at its root.
    pub(super) fn lists_submodules(&self, commit: &GitId) -> io::Result<bool> {
        Ok(!self.output(&["ls-tree", "--full-tree", &commit.0, ".gitmodules"])?.is_empty())
    }

    /// Each file of a commit as `MODE TYPE ID<tab>PATH`, in the order of its trees.
    pub(super) fn list_files(&self, commit: &GitId) -> io::Result<Vec<Vec<u8>>> {
        let listing = self.output_bytes(&["ls-tree", "-r", "-z", "--full-tree", &commit.0])?;
        Ok(listing.split(|byte| *byte == 0).filter(|it| !it.is_empty()).map(Vec::from).collect())
    }

    /// The objects for which a replace ref names another object.
    pub(super) fn replaced_objects(&self) -> io::Result<HashSet<GitId>> {
        Ok(self.output(&["replace", "--list"])?.lines().map(|line| GitId(line.into())).collect())
    }

    /// Counts what the repository holds beside this first-parent history.
    pub(super) fn left_out(&self, history: &[GitId]) -> io::Result<LeftOut> {
        let tip = &*history.last().expect("a commit is part of its own history").0;
        let count_commits = |options: &[&str]| -> io::Result<u64> {
            let count = self.output(&[&["rev-list", "--count"], options, &[tip, "--"]].concat())?;
            count.trim().parse().map_err(io::Error::other)
        };
        let targets = |kind| self.output(&["for-each-ref", "--format=%(objectname)", kind]);
        Ok(LeftOut {
            merges: count_commits(&["--first-parent", "--merges"])?,
            merged_commits: count_commits(&[])?.saturating_sub(history.len() as u64),
            branches: targets("refs/heads")?.lines().filter(|target| *target != tip).count() as u64,
            tags: targets("refs/tags")?.lines().count() as u64,
            is_shallow: self.output(&["rev-parse", "--is-shallow-repository"])?.trim() == "true",
            files: Default::default(),
        })
    }

    /// Compares some paths of two commits, with one further option of `git diff-tree`.
    pub(super) fn diff_of_paths(
        &self,
        parent: &GitId,
        commit: &GitId,
        option: &str,
        paths: &[&[u8]],
    ) -> io::Result<Vec<DiffRecord>> {
        let options = [option, "--"].map(OsStr::new);
        let paths = paths.iter().map(|path| OsStr::from_bytes(path));
        TreeDiffer::new(self, &Vec::from_iter(options.into_iter().chain(paths)))?
            .diff(commit, Some(parent))
    }

    /// Runs a command to its end, and gives what it printed.
    fn output(&self, arguments: &[&str]) -> io::Result<String> {
        Ok(String::from_utf8_lossy(&self.output_bytes(arguments)?).into_owned())
    }

    fn output_bytes(&self, arguments: &[&str]) -> io::Result<Vec<u8>> {
        let output = self.command(arguments).output()?;
        if !output.status.success() {
            return Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim()));
        }
        Ok(output.stdout)
    }

    /// Starts a command that answers the lines written to it.
    fn serve(
        &self,
        arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
    ) -> io::Result<Plumbing> {
        let mut child =
            self.command(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let input = child.stdin.take().expect("it was piped");
        let output = BufReader::with_capacity(64 << 10, child.stdout.take().expect("it was piped"));
        Ok(Plumbing { child, input, output })
    }

    fn command(&self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let mut command = Command::new("git");
        // These variables are set inside a Git hook, and would override the path.
        command.env_remove("GIT_DIR").env_remove("GIT_WORK_TREE").arg("-C").arg(&self.path);
        // By default, Git maps whole packs and holds blobs of up to 512 MiB in memory.
        for setting in [
            "core.packedGitWindowSize=32m",
            "core.packedGitLimit=256m",
            "core.bigFileThreshold=16m",
        ] {
            command.args(["-c", setting]);
        }
        command.args(["-c", "core.warnAmbiguousRefs=true"]);
        command.args(arguments).env("GIT_FLUSH", "1");
        command
    }
}

/// A running Git command that answers requests. Git writes its errors to our standard error.
struct Plumbing {
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl Plumbing {
    fn ask(&mut self, lines: &str) -> io::Result<()> {
        self.input.write_all(lines.as_bytes())
    }

    /// Names an object to `git cat-file`, whose answer starts with the object's type and size.
    fn ask_type_and_size(&mut self, id: &GitId) -> io::Result<(String, u64)> {
        self.ask(&format!("{id}\n"))?;
        let line = String::from_utf8_lossy(&self.field(b'\n')?).into_owned();
        line.split_once(' ')
            .and_then(|(kind, size)| Some((kind.to_owned(), size.parse().ok()?)))
            .ok_or_else(|| io::Error::other(format!("object {id} is missing")))
    }

    /// The next byte, left unread.
    fn peek(&mut self) -> io::Result<u8> {
        self.output.fill_buf()?.first().copied().ok_or_else(stopped)
    }

    /// Reads up to the byte `end`, which is consumed but not returned.
    fn field(&mut self, end: u8) -> io::Result<Vec<u8>> {
        let mut field = Vec::new();
        self.output.read_until(end, &mut field)?;
        field.pop_if(|last| *last == end).ok_or_else(stopped)?;
        Ok(field)
    }
}

impl Drop for Plumbing {
    fn drop(&mut self) {
        // The command only reads, so killing it loses nothing.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn stopped() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "git stopped early")
}

/// Reads objects, one at a time.
pub(super) struct ObjectReader(Plumbing);

impl ObjectReader {
    pub(super) fn new(repository: &Repository) -> io::Result<Self> {
        repository.serve(["cat-file", "--batch=%(objecttype) %(objectsize)"]).map(ObjectReader)
    }

    /// Streams an object through `consume`, which must read all of it.
    pub(super) fn read<T>(
        &mut self,
        id: &GitId,
        consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
    ) -> io::Result<T> {
        let (_, size) = self.0.ask_type_and_size(id)?;
        self.read_body(size, consume)
    }

    /// The type and the bytes of an object that fits in memory.
    pub(super) fn read_whole(&mut self, id: &GitId) -> io::Result<(String, Vec<u8>)> {
        let ((kind, size), mut bytes) = (self.0.ask_type_and_size(id)?, Vec::new());
        self.read_body(size, |object| object.read_to_end(&mut bytes))?;
        Ok((kind, bytes))
    }

    /// Like [`Self::read`], for a file's content. A damaged tree can give a file the id of any
    /// object. The reader cannot be used after an error.
    pub(super) fn read_blob<T>(
        &mut self,
        id: &GitId,
        consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
    ) -> io::Result<T> {
        let (kind, size) = self.0.ask_type_and_size(id)?;
        if kind != "blob" {
            return Err(io::Error::other(format!(
                "object {id} is a {kind}, but is listed as a file"
            )));
        }
        self.read_body(size, consume)
    }

    fn read_body<T>(
        &mut self,
        size: u64,
        consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
    ) -> io::Result<T> {
        let consumed = consume(&mut (&mut self.0.output).take(size))?;
        // A truncated object looks complete to `consume`, but lacks the newline that follows it.
        self.0.field(b'\n')?;
        Ok(consumed)
    }
}

/// Looks up the sizes of objects, one at a time.
pub(super) struct SizeReader(Plumbing);

impl SizeReader {
    pub(super) fn new(repository: &Repository) -> io::Result<Self> {
        repository.serve(["cat-file", "--batch-check=%(objecttype) %(objectsize)"]).map(SizeReader)
    }

    pub(super) fn size_bytes(&mut self, id: &GitId) -> io::Result<u64> {
        self.0.ask_type_and_size(id).map(|(_, size)| size)
    }
}

/// One changed file in the raw output of `git diff-tree`.
pub(super) struct DiffRecord {
    /// `:old-mode new-mode old-id new-id status`.
    pub(super) summary: String,
    pub(super) path: Vec<u8>,
    /// The old path of a rename or a copy.
    pub(super) source: Option<Vec<u8>>,
}

impl DiffRecord {
    /// The old and the new id, each only if it is a folder's. A folder that replaces a file has a
    /// record of its own.
    pub(super) fn folder_ids(&self) -> [Option<GitId>; 2] {
        let fields = Vec::from_iter(self.summary.trim_start_matches(':').split(' '));
        [0, 1].map(|side| {
            let id = fields.get(2 + side).filter(|_| fields[side] == "040000")?;
            Some(GitId((*id).into()))
        })
    }

    pub(super) fn is_about_folder(&self) -> bool {
        self.folder_ids() != [None, None]
    }
}

/// Compares commits with their parents, one at a time.
pub(super) struct TreeDiffer(Plumbing);

impl TreeDiffer {
    /// `options` are further options of `git diff-tree`.
    pub(super) fn new(repository: &Repository, options: &[impl AsRef<OsStr>]) -> io::Result<Self> {
        let command = "--literal-pathspecs diff-tree --stdin -r -z --raw --root --no-commit-id \
                       --ignore-submodules=none";
        let command = command.split(' ').map(OsStr::new);
        repository.serve(command.chain(options.iter().map(AsRef::as_ref))).map(TreeDiffer)
    }

    pub(super) fn diff(
        &mut self,
        commit: &GitId,
        parent: Option<&GitId>,
    ) -> io::Result<Vec<DiffRecord>> {
        // Git echoes a line that names no commit, so the line `.` marks the end of the answer.
        let parent = parent.map(|parent| format!(" {parent}")).unwrap_or_default();
        self.0.ask(&format!("{commit}{parent}\n.\n"))?;
        let mut records = Vec::new();
        while self.0.peek()? == b':' {
            let summary = String::from_utf8_lossy(&self.0.field(0)?).into_owned();
            let has_source =
                summary.rsplit(' ').next().is_some_and(|it| it.starts_with(['R', 'C']));
            let source = has_source.then(|| self.0.field(0)).transpose()?;
            records.push(DiffRecord { summary, source, path: self.0.field(0)? });
        }
        self.0.field(b'\n')?;
        Ok(records)
    }
}
