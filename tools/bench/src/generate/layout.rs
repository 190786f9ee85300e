//! The generated repository: areas of projects of nested folders of files. Any file is computed
//! from its index, so a machine can make a trace without making the repository.

use std::ops::Range;

use super::distributions::{DUPLICATE_SHARE, file_size};
use crate::content::{Content, source_code};
use crate::random::Random;
use crate::trace::Mode;

const PROJECTS_IN_AREA: usize = 20;
const FILES_IN_FOLDER: usize = 10;
const FOLDER_DEPTH_MAX: usize = 4;
const FULL_SIZE_FILES: usize = 20_000;
const SMALL_CONTENTS: usize = 100_000;
const EXEC_SHARE: f64 = 0.01;
const EXTENSIONS: [&str; 8] = ["rs", "rs", "rs", "py", "ts", "cc", "h", "json"];
/// The share of a lifelike project's folders that may have subfolders.
const PARENT_SHARE: f64 = 0.25;

/// How large a repository is.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub projects: usize,
    /// In a lifelike repository, this is the mean.
    pub files_in_project: usize,
    /// Files in one flat folder, beside the projects.
    pub wide_files: usize,
    /// All but the first few projects repeat a set of tiny contents, which spares the disk.
    pub has_small_files: bool,
    /// Projects and folders differ in size, names are words, and neighbours resemble each other.
    pub is_lifelike: bool,
}

impl Shape {
    /// Equal projects of equal folders, whose files share nothing.
    pub const fn even(projects: usize, files_in_project: usize) -> Self {
        Self {
            projects,
            files_in_project,
            wide_files: 0,
            has_small_files: false,
            is_lifelike: false,
        }
    }

    /// The repository of the real-size workloads.
    pub const fn lifelike(files: usize) -> Self {
        Self { is_lifelike: true, ..Self::even(files / 400, 400) }
    }
}

/// One file of the repository.
pub struct File {
    /// Where it is.
    pub path: String,
    /// Whether it is executable.
    pub mode: Mode,
    /// Its bytes.
    pub content: Content,
}

/// A folder that holds files.
pub(super) struct Folder {
    /// With a slash at the end.
    pub path: String,
    pub project: usize,
    /// The indexes of the files directly in it.
    pub files: Range<usize>,
    pub has_subfolders: bool,
}

/// All files of a repository.
pub struct Layout {
    pub(super) shape: Shape,
    pub(super) seed: u64,
    /// Project after project.
    folders: Vec<Folder>,
    /// For each project, the indexes of its folders.
    projects: Vec<Range<usize>>,
}

impl Layout {
    pub(super) fn new(shape: Shape, seed: u64) -> Self {
        let mut layout = Self { shape, seed, folders: Vec::new(), projects: Vec::new() };
        for (project, files) in project_sizes(shape, seed).into_iter().enumerate() {
            layout.add_project(project, files);
        }
        layout
    }

    /// The repository of the real-size workloads, with this many files.
    pub fn lifelike(files: usize, seed: u64) -> Self {
        Self::new(Shape::lifelike(files), seed)
    }

    fn add_project(&mut self, project: usize, files: usize) {
        let (is_lifelike, first_folder) = (self.shape.is_lifelike, self.folders.len());
        let mut random = Random::stream(self.seed, "folders", project);
        let mut next_file = self.folders.last().map_or(0, |folder| folder.files.end);
        let end = next_file + files;
        // The index of each folder that may get subfolders, and its depth. The project has no index.
        let mut parents: Vec<(Option<usize>, usize)> = vec![(None, 0)];
        while next_file < end {
            let number = self.folders.len() - first_folder;
            let (parent, depth) = parents[random.below(parents.len())];
            let parent_path = parent.map_or_else(
                || project_folder(project),
                |parent| {
                    self.folders[parent].has_subfolders = true;
                    self.folders[parent].path.clone()
                },
            );
            let (name, size, may_be_parent) = if is_lifelike {
                let size = (5.0 * (1.1 * random.normal()).exp()).ceil() as usize;
                (source_code::name(&mut random), size, random.chance(PARENT_SHARE))
            } else {
                ("mod".to_owned(), FILES_IN_FOLDER, depth + 1 < FOLDER_DEPTH_MAX)
            };
            if may_be_parent {
                parents.push((Some(self.folders.len()), depth + 1));
            }
            let files = next_file..end.min(next_file + size);
            next_file = files.end;
            let path = format!("{parent_path}{name}{number}/");
            self.folders.push(Folder { path, project, files, has_subfolders: false });
        }
        self.projects.push(first_folder..self.folders.len());
    }

    /// How many files there are.
    pub fn files(&self) -> usize {
        self.project_files() + self.shape.wide_files
    }

    /// How many files are in projects. They come first.
    pub(super) fn project_files(&self) -> usize {
        self.shape.projects * self.shape.files_in_project
    }

    /// The last tenth of the projects. Like vendored code, they are never edited, so a land can
    /// move them unchanged however many earlier runs have used the same import.
    pub(super) fn vendored_projects(&self) -> Range<usize> {
        self.shape.projects - self.shape.projects / 10..self.shape.projects
    }

    /// A project's folders.
    pub(super) fn folders_of(&self, project: usize) -> &[Folder] {
        &self.folders[self.projects[project].clone()]
    }

    /// The indexes of a project's files.
    pub(super) fn files_of(&self, project: usize) -> Range<usize> {
        let folders = self.folders_of(project);
        folders[0].files.start..folders[folders.len() - 1].files.end
    }

    /// The projects, the most read first.
    pub(super) fn projects_by_popularity(&self) -> Vec<usize> {
        Random::stream(self.seed, "projects", 0).permutation(self.shape.projects)
    }

    /// The files, the most edited first.
    pub(super) fn files_by_popularity(&self) -> Vec<usize> {
        Random::stream(self.seed, "popularity", 0).permutation(self.files())
    }

    /// How many files make up an area, which is what one commit of the history adds.
    pub(super) fn files_in_area(&self) -> usize {
        PROJECTS_IN_AREA * self.shape.files_in_project
    }

    /// The size of all files.
    pub fn bytes(&self) -> u64 {
        (0..self.files()).map(|index| self.content(index).size).sum()
    }

    /// The file with this index.
    pub fn file(&self, index: usize) -> File {
        File { path: self.path(index), mode: self.mode(index), content: self.content(index) }
    }

    /// Beyond the last folder for a file of the wide folder.
    fn folder_index(&self, file: usize) -> usize {
        self.folders.partition_point(|folder| folder.files.end <= file)
    }

    /// The folder of a project's file.
    pub(super) fn folder_of(&self, file: usize) -> &Folder {
        &self.folders[self.folder_index(file)]
    }

    /// The folder of a file, with a slash at the end.
    pub(super) fn folder(&self, index: usize) -> &str {
        self.folders.get(self.folder_index(index)).map_or("wide/", |folder| &folder.path)
    }

    pub(super) fn path(&self, index: usize) -> String {
        if !self.shape.is_lifelike {
            return format!("{}file{index}.rs", self.folder(index));
        }
        let folder = self.folder_of(index);
        let mut random = Random::stream(self.seed, "name", index);
        let (name, number) = (source_code::name(&mut random), index - folder.files.start);
        format!("{}{name}{number}.{}", folder.path, EXTENSIONS[random.below(EXTENSIONS.len())])
    }

    pub(super) fn mode(&self, index: usize) -> Mode {
        match Random::stream(self.seed, "mode", index).chance(EXEC_SHARE) {
            true => Mode::Exec,
            false => Mode::File,
        }
    }

    pub(super) fn content(&self, index: usize) -> Content {
        let mut random = Random::stream(self.seed, "content", index);
        if self.shape.has_small_files && index >= FULL_SIZE_FILES {
            let seed = random.below(SMALL_CONTENTS) as u64;
            return Content { size: 64 + seed % 192, seed, printable: false };
        }
        if index > 0 && random.chance(DUPLICATE_SHARE) {
            return self.content(random.below(index));
        }
        self.new_content(index, &mut random)
    }

    /// A new content for this file, or for a new neighbour of it.
    pub(super) fn new_content(&self, index: usize, random: &mut Random) -> Content {
        let size = file_size(random);
        let seed = if self.shape.is_lifelike {
            let folder = self.folder_index(index);
            source_code::seed(self.folders[folder].project, folder, random)
        } else {
            random.seed()
        };
        Content { size, seed, printable: false }
    }
}

/// The files in each project. Lifelike sizes are log-normal.
fn project_sizes(shape: Shape, seed: u64) -> Vec<usize> {
    if !shape.is_lifelike {
        return vec![shape.files_in_project; shape.projects];
    }
    let mut random = Random::stream(seed, "project sizes", 0);
    let weights =
        Vec::from_iter((0..shape.projects).map(|_| random.normal().clamp(-2.5, 2.5).exp()));
    let (files, total) = (shape.projects * shape.files_in_project, weights.iter().sum::<f64>());
    let mut sizes =
        Vec::from_iter(weights.iter().map(|weight| (weight / total * files as f64) as usize));
    let rounded_off = files - sizes.iter().sum::<usize>();
    sizes[..rounded_off].iter_mut().for_each(|size| *size += 1);
    sizes
}

/// A project's folder, with a slash at the end.
pub(super) fn project_folder(project: usize) -> String {
    format!("area{:02}/proj{project:03}/", project / PROJECTS_IN_AREA)
}
