//! Draws the lands of a trace.

use std::collections::HashSet;

use super::distributions::{self as real, Zipf};
use super::history::MostRead;
use super::layout::{Layout, project_folder};
use super::workloads::{Mix, Trigger, Workload};
use crate::content::INCOMPRESSIBLE_BYTES;
use crate::random::Random;
use crate::trace::{Change, Land, Mode, Trace};

const SMALL_FILE_BYTES: u64 = 2_000;
const OLD_BASE_LAG: u64 = 100_000;

/// The folder that awkward lands write to, and that the jobs of their workload read.
pub const AWKWARD_FOLDER: &str = "odd/";

/// Adds the lands that go on all through the run.
pub fn add_steady(trace: &mut Trace, workload: &Workload, layout: &Layout, seed: u64) {
    let mut random = Random::stream(seed, "lands", 0);
    let arrivals = workload.arrivals_ms(workload.lands_per_s, &mut random);
    // A sweep that conflicted with one of these lands would be refused, and measure nothing.
    let is_sweep = matches!(workload.fleet.trigger, Trigger::Sweep);
    let swept = swept_projects(layout, seed).into_iter().filter(|_| is_sweep);
    let left_alone = swept.chain(layout.vendored_projects());
    let left_alone: HashSet<_> = left_alone.flat_map(|project| layout.files_of(project)).collect();
    let mut by_popularity = layout.files_by_popularity();
    by_popularity.retain(|file| !left_alone.contains(file));
    let mut editor = Editor {
        layout,
        most_read: MostRead::new(layout),
        popularity: Zipf::new(by_popularity.len(), real::PATH_POPULARITY),
        by_popularity,
        deleted: HashSet::new(),
        turn: 0,
        random,
    };
    for (number, at_ms) in arrivals.into_iter().enumerate() {
        let mut base_lag = editor.random.exponential(workload.base_lag_mean).round() as u64;
        let changes = match workload.mix {
            Mix::Realistic | Mix::Awkward => editor.realistic(),
            Mix::Small => editor.small(),
            Mix::Wide => vec![editor.wide()],
            Mix::OldBases => {
                base_lag = if number % 2 == 0 { 1 } else { OLD_BASE_LAG };
                let (path, _) = editor.new_path();
                vec![Change::write(path, Mode::File, SMALL_FILE_BYTES, editor.random.seed())]
            }
        };
        let writer = editor.random.below(workload.writers);
        trace.lands.push(Land {
            at_ms,
            id: format!("{seed:x}-{number}"),
            writer,
            base_lag,
            changes,
        });
    }
    // Every writer connects, so the highest writer number must appear even in a short trace.
    if let Some(first) = trace.lands.first_mut() {
        first.writer = workload.writers - 1;
    }
    if workload.mix == Mix::Awkward {
        trace.lands.extend(awkward(seed));
    }
}

/// What the jobs of a burst read of the land that sets it off.
pub enum Fresh {
    Nothing,
    /// Each job reads this folder as well as its usual files.
    Folder(String),
    /// Each job reads some of these projects instead of its usual files.
    Projects(Vec<String>),
}

/// The changes of the land `id` that sets off a burst, and what the burst's jobs read of them.
///
/// No other land touches its paths, so it cannot be refused, and every job has a fresh number.
pub fn trigger(kind: Trigger, id: &str, layout: &Layout, seed: u64) -> (Vec<Change>, Fresh) {
    let mut random = Random::stream(seed, id, 0);
    let folder = format!("shared/{id}/");
    let mut new_files = |files: usize| {
        let add = |file: usize| {
            let path = format!("{folder}mod{}/file{file}.rs", file / 50);
            Change::write(path, Mode::File, real::file_size(&mut random), random.seed())
        };
        (0..files).map(add).collect()
    };
    match kind {
        Trigger::Read { files } => (new_files(files), Fresh::Folder(folder)),
        Trigger::Unread { files } => (new_files(files), Fresh::Nothing),
        Trigger::BigFile { bytes } => {
            let file =
                Change::write(format!("{folder}model.bin"), Mode::File, bytes, random.seed());
            (vec![file], Fresh::Folder(folder))
        }
        Trigger::Sweep => {
            let projects = swept_projects(layout, seed);
            let files = projects.iter().flat_map(|&project| layout.files_of(project));
            let edits = files
                .map(|file| layout.file(file))
                .map(|file| Change::write(file.path, file.mode, file.content.size, random.seed()));
            (edits.collect(), Fresh::Projects(projects.into_iter().map(project_folder).collect()))
        }
        Trigger::Move => {
            let moved = |project| format!("{folder}{}", project_folder(project));
            let projects = layout.vendored_projects().map(moved).collect();
            (move_vendored(layout, "", &folder), Fresh::Projects(projects))
        }
    }
}

/// Undoes the move of the land `id`, so that the next run on the same import finds every project.
pub fn move_back(id: &str, layout: &Layout) -> Vec<Change> {
    move_vendored(layout, &format!("shared/{id}/"), "")
}

fn move_vendored(layout: &Layout, from: &str, to: &str) -> Vec<Change> {
    let files = layout.vendored_projects().flat_map(|project| layout.files_of(project));
    let changes = files.map(|file| layout.file(file)).flat_map(|file| {
        let (old, new) = (format!("{from}{}", file.path), format!("{to}{}", file.path));
        let mut write = Change::write(new, file.mode, file.content.size, file.content.seed);
        write.moved_from = Some(old.clone());
        [Change::delete(old), write]
    });
    changes.collect()
}

fn swept_projects(layout: &Layout, seed: u64) -> Vec<usize> {
    let mut projects =
        Random::stream(seed, "sweep", 0).permutation(layout.vendored_projects().start);
    projects.truncate(layout.shape.projects * 15 / 100);
    projects
}

struct Editor<'a> {
    layout: &'a Layout,
    most_read: MostRead<'a>,
    /// The files that may be changed, the most popular first.
    by_popularity: Vec<usize>,
    popularity: Zipf,
    /// Never touched again, so that a land stays valid whichever earlier lands were refused.
    deleted: HashSet<usize>,
    /// The last file that a small land edited.
    turn: usize,
    random: Random,
}

impl Editor<'_> {
    fn realistic(&mut self) -> Vec<Change> {
        let files = self.by_popularity.len();
        let count = real::files_in_land(&mut self.random).min(files / 8);
        let (mut changes, mut touched) = (Vec::with_capacity(count), HashSet::new());
        for _ in 0..count {
            let kind = self.random.unit();
            if kind < real::ADD_SHARE {
                let (path, neighbour) = self.new_path();
                changes.push(self.write(path, Mode::File, neighbour));
                continue;
            }
            let deletes = kind > 1.0 - real::DELETE_SHARE && self.deleted.len() < files / 2;
            let file = loop {
                // Deleting by popularity would soon leave no popular files.
                let file = match deletes {
                    true => self.any_file(),
                    false => self.popular_file(),
                };
                if !self.deleted.contains(&file) && touched.insert(file) {
                    break file;
                }
            };
            if deletes {
                self.deleted.insert(file);
                changes.push(Change::delete(self.layout.path(file)));
            } else {
                changes.push(self.write(self.layout.path(file), self.layout.mode(file), file));
            }
        }
        changes
    }

    /// Takes the files in turn, so that the ceiling is not that of conflicts.
    fn small(&mut self) -> Vec<Change> {
        let count = 1 + self.random.below(10);
        let edit = |_| {
            self.turn = (self.turn + 1) % self.by_popularity.len();
            let path = self.layout.path(self.by_popularity[self.turn]);
            Change::write(path, Mode::File, SMALL_FILE_BYTES, self.random.seed())
        };
        (0..count).map(edit).collect()
    }

    fn wide(&mut self) -> Change {
        let file = self.layout.project_files() + self.random.below(self.layout.shape.wide_files);
        self.write(self.layout.path(file), Mode::File, file)
    }

    fn any_file(&mut self) -> usize {
        self.by_popularity[self.random.below(self.by_popularity.len())]
    }

    fn popular_file(&mut self) -> usize {
        let most_read = self.most_read.draw(&mut self.random);
        most_read.unwrap_or_else(|| self.by_popularity[self.popularity.draw(&mut self.random)])
    }

    /// A new path, and a file in its folder.
    fn new_path(&mut self) -> (String, usize) {
        let neighbour = self.any_file();
        (format!("{}new{:x}.rs", self.layout.folder(neighbour), self.random.seed()), neighbour)
    }

    fn write(&mut self, path: String, mode: Mode, neighbour: usize) -> Change {
        if self.random.chance(real::DUPLICATE_SHARE) {
            let twin = self.layout.content(self.random.below(self.layout.files()));
            return Change::write(path, mode, twin.size, twin.seed);
        }
        let content = self.layout.new_content(neighbour, &mut self.random);
        Change::write(path, mode, content.size, content.seed)
    }
}

/// One land for each corner of the land rule. The model decides what each deserves.
fn awkward(seed: u64) -> Vec<Land> {
    const STALE: u64 = 1_000;
    let path = |name: &str| format!("{AWKWARD_FOLDER}{name}");
    let write = |name: &str, mode, size| Change::write(path(name), mode, size, seed);
    let file = |name: &str, size| write(name, Mode::File, size);
    let first = vec![
        file("empty", 0),
        file("sp ace/%41 ü?#.txt", 70),
        file("folder/inner", 10),
        write("run", Mode::Exec, 30),
        write("link", Mode::Symlink, 12),
    ];
    let script = [
        ("first", 0, first.clone()),
        ("nothing", 0, vec![]),
        ("large", 0, vec![file("large.bin", 2 * INCOMPRESSIBLE_BYTES + 1)]),
        ("bad-path", 0, vec![file("../escape", 5)]),
        ("long-link", 0, vec![write("long-link", Mode::Symlink, 4_096)]),
        ("file-and-folder", 0, vec![file("both", 5), file("both/inner", 5)]),
        ("no-such-file", 0, vec![Change::delete(path("absent"))]),
        ("too-large-for-json", 0, vec![file("huge.bin", 17 * INCOMPRESSIBLE_BYTES)]),
        ("first", STALE, first),
        ("first", 0, vec![file("other", 5)]),
        ("stale", STALE, vec![file("folder", 5), file("run/inner", 5), file("free", 5)]),
        ("over-a-folder", 0, vec![file("folder", 5)]),
        ("replace-folder", 0, vec![Change::delete(path("folder/inner")), file("folder", 6)]),
        ("drop-huge", 0, vec![Change::delete(path("huge.bin"))]),
    ];
    let land = |(step, (name, base_lag, changes))| {
        let id = format!("{seed:x}-{name}");
        Land { at_ms: 200 * step as u64, id, writer: step % 3, base_lag, changes }
    };
    script.into_iter().enumerate().map(land).collect()
}
