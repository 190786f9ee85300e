//! The three-way merge of one file.

use gix_imara_diff::{Algorithm, InternedInput};
use gix_merge::blob::Resolution;
use gix_merge::blob::builtin_driver::text;
use trunkline_git_format::attributes::MergeDriver;
use trunkline_model::{FileEntry, Mode};

use crate::contents::ContentStore;
use crate::disk::{Disk, SyncMethod};
use crate::error::{Result, WithPath};
use crate::files::{can_be_text, is_text};

/// The three versions of a file. `None` means that the version has no such file.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Versions {
    pub(crate) ancestor: Option<FileEntry>,
    pub(crate) ours: Option<FileEntry>,
    pub(crate) theirs: Option<FileEntry>,
}

/// Where our side and their side came from, for the conflict markers.
pub(crate) type Labels = [String; 2];

/// The result of a merge. Its content has been stored in the working copy.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Merged {
    Clean(Option<FileEntry>),
    Markers(FileEntry),
    /// Markers cannot show the conflict, as in a binary file, so the user must choose a version.
    Impossible,
}

/// Merges files, and stores the results among a working copy's contents.
#[derive(Clone, Copy)]
pub(crate) struct Merger<'a> {
    pub(crate) disk: &'a Disk,
    pub(crate) contents: &'a ContentStore<'a>,
}

impl Merger<'_> {
    /// Like [`Self::merge_with`], whatever the file's attributes are. This is for comparing changes.
    pub(crate) fn merge(self, versions: Versions, labels: impl Fn() -> Labels) -> Result<Merged> {
        self.merge_with(versions, || Ok(MergeDriver::Text), labels)
    }

    /// Combines what both sides did to the ancestor. `driver` is called only if both have changed the
    /// content, and `labels` only for a conflict.
    pub(crate) fn merge_with(
        self,
        versions: Versions,
        driver: impl Fn() -> Result<MergeDriver>,
        labels: impl Fn() -> Labels,
    ) -> Result<Merged> {
        self.merge_resolving(versions, text::Conflict::default(), driver, labels)
    }

    /// Like [`Self::merge`], but takes our side wherever the two sides conflict.
    pub(crate) fn merge_preferring_ours(self, versions: Versions) -> Result<Option<FileEntry>> {
        let (overlaps, driver) = (text::Conflict::ResolveWithOurs, || Ok(MergeDriver::Text));
        Ok(match self.merge_resolving(versions, overlaps, driver, Labels::default)? {
            Merged::Clean(file) => file,
            Merged::Markers(_) | Merged::Impossible => versions.ours,
        })
    }

    /// `overlaps` says what the text driver does with lines that both sides have changed.
    fn merge_resolving(
        self,
        versions: Versions,
        overlaps: text::Conflict,
        driver: impl Fn() -> Result<MergeDriver>,
        labels: impl Fn() -> Labels,
    ) -> Result<Merged> {
        let Versions { ancestor, ours, theirs } = versions;
        if let Some(file) = changed_side(ancestor, ours, theirs) {
            return Ok(Merged::Clean(file));
        }
        let (Some(our_file), Some(their_file)) = (ours, theirs) else {
            return self.oppose(ours, theirs, driver()?, labels);
        };
        let all = [ancestor, ours, theirs];
        if !all.iter().flatten().all(|file| matches!(file.mode, Mode::File | Mode::Exec)) {
            return Ok(Merged::Impossible);
        }
        // Modes disagree only if both sides added the file, and one of them made it executable.
        let mode =
            changed_side(ancestor.map(|it| it.mode), Some(our_file.mode), Some(their_file.mode));
        let clean = |file| match mode.flatten() {
            Some(mode) => Merged::Clean(Some(FileEntry { mode, ..file })),
            None => Merged::Impossible,
        };
        let [old_id, our_id, their_id] = all.map(|side| side.map(|file| file.content));
        if let Some(id) = changed_side(old_id, our_id, their_id) {
            return Ok(clean(if id == our_id { our_file } else { their_file }));
        }
        let overlaps = match driver()? {
            MergeDriver::Text => overlaps,
            MergeDriver::Union => text::Conflict::ResolveWithUnion,
            MergeDriver::Manual => return Ok(Merged::Impossible),
        };
        let Some([old, our, their]) = self.read_texts(all)? else { return Ok(Merged::Impossible) };
        let (mut input, mut merged) = (InternedInput::default(), Vec::new());
        let merge = text::Merge::new(&mut input, &our, &old, &their, Algorithm::Myers);
        let mode = mode.flatten().unwrap_or(our_file.mode);
        if merge.run(&mut merged, Default::default(), overlaps) != Resolution::Conflict {
            // Two new files would merge if one is empty, although ours may be an ignored secret.
            if ancestor.is_none() && matches!(overlaps, text::Conflict::Keep { .. }) {
                return self.oppose(ours, theirs, MergeDriver::Text, labels);
            }
            return self.store(&merged, mode).map(clean);
        }
        let titles = marker_titles(labels());
        let [current, other] = titles.each_ref().map(|title| Some(title.as_bytes().into()));
        merge.run(&mut merged, text::Labels { ancestor: None, current, other }, Default::default());
        self.store(&merged, mode).map(Merged::Markers)
    }

    /// Makes one conflict of the whole file, for when the two sides have no file in common.
    pub(crate) fn oppose(
        self,
        ours: Option<FileEntry>,
        theirs: Option<FileEntry>,
        driver: MergeDriver,
        labels: impl Fn() -> Labels,
    ) -> Result<Merged> {
        if driver == MergeDriver::Manual {
            return Ok(Merged::Impossible);
        }
        let mode = ours.or(theirs).expect("one side has the file").mode;
        let Some(mut sides) = self.read_texts([ours, theirs])? else {
            return Ok(Merged::Impossible);
        };
        for side in sides.iter_mut().filter(|side| side.last().is_some_and(|end| *end != b'\n')) {
            side.push(b'\n');
        }
        let [ours, theirs] = marker_titles(labels());
        let (start, end) = (format!("<<<<<<< {ours}\n"), format!(">>>>>>> {theirs}\n"));
        let text = [start.as_bytes(), &sides[0], b"=======\n", &sides[1], end.as_bytes()];
        self.store(&text.concat(), mode).map(Merged::Markers)
    }

    /// Gives `None` if a file is not text, or is purged. A missing file reads as empty.
    fn read_texts<const N: usize>(
        self,
        files: [Option<FileEntry>; N],
    ) -> Result<Option<[Vec<u8>; N]>> {
        if !files.iter().flatten().all(can_be_text) {
            return Ok(None);
        }
        let mut texts = files.map(|_| Vec::new());
        for (text, file) in texts.iter_mut().zip(files) {
            let read = file.map(|file| self.contents.read(&file)).transpose();
            let Some(read) = crate::error::unless_purged(read)? else { return Ok(None) };
            *text = read.unwrap_or_default();
        }
        Ok(texts.iter().all(|text| is_text(text)).then_some(texts))
    }

    pub(crate) fn store(self, text: &[u8], mode: Mode) -> Result<FileEntry> {
        self.contents.prepare(self.disk)?;
        let stored = self.contents.store(self.disk, text, mode, SyncMethod::EachFile);
        let file = stored.at(self.disk.state_folder())?;
        self.contents.sync(self.disk, SyncMethod::EachFile).map(|()| file)
    }
}

/// The side that changed, or `None` if both changed in different ways.
fn changed_side<T: PartialEq>(ancestor: T, ours: T, theirs: T) -> Option<T> {
    if ours == ancestor || ours == theirs {
        Some(theirs)
    } else {
        (theirs == ancestor).then_some(ours)
    }
}

/// How many lines of `text` open or close a conflict.
pub(crate) fn count_markers(text: &[u8]) -> usize {
    let is_marker =
        |line: &&[u8]| line.starts_with(b"<<<<<<< ours") || line.starts_with(b">>>>>>> theirs");
    // An editor may have saved the file in another encoding, or have indented the markers.
    if let [0xFF, 0xFE, wide @ ..] | [0xFE, 0xFF, wide @ ..] = text {
        return count_markers(&Vec::from_iter(
            wide.iter().copied().filter(|it| (1..128).contains(it)),
        ));
    }
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    text.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii_start).filter(is_marker).count()
}

/// What follows the opening and the closing marker. [`count_markers`] relies on the first words.
fn marker_titles(labels: Labels) -> [String; 2] {
    let [ours, theirs] = labels.map(|label| label.replace(char::is_control, " "));
    [format!("ours ({ours})"), format!("theirs ({theirs})")]
}
