//! Measures how long judging a direct land takes, with a policy in each of 2,000 projects.
//!
//!     cargo run --release --example judge_speed

#![allow(clippy::print_stdout, reason = "it reports a measurement")]

use std::hint::black_box;
use std::time::Instant;

use trunkline_model::{Actor, ChangeId, RepoPath};
use trunkline_policy::{Evidence, Exemptions, Policies, TouchedFile};

const PROJECTS: usize = 2000;

fn project(number: usize) -> String {
    format!("area{}/project{number}", number / 20)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut policies = Policies::default();
    let root = "direct = ['@bots']\nmax_file_bytes = 1_000_000\n[groups]\nbots = ['bot']";
    policies.set(&RepoPath::root(), Some(root), false);
    for number in 0..PROJECTS {
        policies.set(
            &project(number).parse()?,
            Some("owners = ['ada']\n[check.test]\nby = 'ci'"),
            false,
        );
    }
    let (id, bot) = (ChangeId::new("id")?, Actor { name: "bot".into(), acts_for: None });
    for file_count in [5, 30_000] {
        let path = |file: usize| {
            RepoPath::new(format!("{}/src/{}/{file}", project(file * 7 % PROJECTS), file % 3))
        };
        let mut paths = (0..file_count).map(path).collect::<Result<Vec<_>, _>>()?;
        paths.sort();
        let files = Vec::from_iter(paths.into_iter().map(|path| TouchedFile::new(path, Some(1))));
        let judge = |_| {
            let start = Instant::now();
            let needs = black_box(&policies)
                .govern(&files, Exemptions::default())
                .needs(&id, Evidence::Direct(&bot, &[], &[]));
            assert!(needs.is_empty());
            start.elapsed()
        };
        let mut times = Vec::from_iter((0..101).map(judge));
        times.sort();
        println!("{file_count} files: median {:?}", times[50]);
    }
    let start = Instant::now();
    black_box(policies.clone());
    println!("copying the index for a change of policy: {:?}", start.elapsed());
    Ok(())
}
