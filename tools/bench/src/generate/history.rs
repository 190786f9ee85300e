//! The commits of a generated repository: one that adds each area, and then, in a lifelike
//! repository, a day of edits. Jobs that read an older trunk number read one of that day's.

use std::collections::BTreeMap;
use std::ops::Range;

use super::distributions::{self as real, Zipf};
use super::layout::{File, Layout};
use crate::content::Content;
use crate::random::Random;

/// A day has 40,000 lands for 3 million files.
const FILES_FOR_EACH_DAILY_LAND: usize = 75;
const DAY_S: usize = 86_400;
const FIRST_DATE_S: usize = 1_700_000_000;
/// The share of a lifelike repository's edits that go to the projects that jobs read most.
const MOST_READ_SHARE: f64 = 0.05;

/// All commits of a repository. Importing it gives commit `n` the trunk number `n + 1`.
pub struct History<'a> {
    layout: &'a Layout,
    /// For each commit of the day, the files that it edits.
    day: Vec<BTreeMap<usize, Content>>,
}

impl<'a> History<'a> {
    /// Draws the commits from the layout's seed.
    pub fn new(layout: &'a Layout) -> Self {
        let mut random = Random::stream(layout.seed, "history", 0);
        let (most_read, by_popularity) = (MostRead::new(layout), layout.files_by_popularity());
        let popularity = Zipf::new(by_popularity.len(), real::PATH_POPULARITY);
        let commit = |_| {
            let count = real::files_in_land(&mut random);
            let edit = |_| {
                let file = most_read.draw(&mut random);
                let file = file.unwrap_or_else(|| by_popularity[popularity.draw(&mut random)]);
                (file, layout.new_content(file, &mut random))
            };
            (0..count).map(edit).collect()
        };
        Self { layout, day: Self::last_day(layout).map(commit).collect() }
    }

    /// The commits that edit files. Its ends are the trunk numbers before and after that day.
    pub(super) fn last_day(layout: &Layout) -> Range<usize> {
        let areas = layout.files().div_ceil(layout.files_in_area());
        let lands = layout.files() / FILES_FOR_EACH_DAILY_LAND;
        areas..areas + if layout.shape.is_lifelike { lands } else { 0 }
    }

    /// How many commits there are.
    pub fn commits(&self) -> usize {
        Self::last_day(self.layout).end
    }

    /// The files that a commit writes.
    pub fn files(&self, commit: usize) -> Vec<File> {
        let layout = self.layout;
        let Some(land) = self.land_of_day(commit) else {
            return self.area(commit).map(|index| layout.file(index)).collect();
        };
        let edited = |(&index, &content)| File { content, ..layout.file(index) };
        self.day[land].iter().map(edited).collect()
    }

    /// Splits the commits into runs, each of which ends once it has written this many files.
    pub fn runs(&self, files_in_run: usize) -> Vec<Range<usize>> {
        let (mut runs, mut start, mut files) = (Vec::new(), 0, 0);
        for commit in 0..self.commits() {
            let land = self.land_of_day(commit);
            files += land.map_or_else(|| self.area(commit).len(), |land| self.day[land].len());
            if files >= files_in_run || commit + 1 == self.commits() {
                runs.push(start..commit + 1);
                (start, files) = (commit + 1, 0);
            }
        }
        runs
    }

    /// A commit's message, and its date in seconds since 1970.
    pub(super) fn message_and_date(&self, commit: usize) -> (String, usize) {
        match self.land_of_day(commit) {
            None => (format!("Add area {commit}\n"), FIRST_DATE_S + commit),
            Some(land) => {
                let date_s = FIRST_DATE_S + DAY_S + land * DAY_S / self.day.len();
                (format!("Edit {land}\n"), date_s)
            }
        }
    }

    fn land_of_day(&self, commit: usize) -> Option<usize> {
        commit.checked_sub(Self::last_day(self.layout).start)
    }

    fn area(&self, commit: usize) -> Range<usize> {
        let size = self.layout.files_in_area();
        commit * size..self.layout.files().min((commit + 1) * size)
    }
}

/// Sends some of a lifelike repository's edits to the projects that jobs read most.
pub(super) struct MostRead<'a> {
    layout: &'a Layout,
    projects: Vec<usize>,
    popularity: Zipf,
}

impl<'a> MostRead<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let projects = layout.projects_by_popularity();
        Self { layout, popularity: Zipf::new(projects.len(), 1.0), projects }
    }

    /// A file to edit, or `None` if this edit goes elsewhere.
    pub fn draw(&self, random: &mut Random) -> Option<usize> {
        (self.layout.shape.is_lifelike && random.chance(MOST_READ_SHARE)).then(|| {
            let files = self.layout.files_of(self.projects[self.popularity.draw(random)]);
            files.start + random.below(files.len())
        })
    }
}
