//! Measures generated workloads against the figures that they are meant to have.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::process::Command;

use clap::ValueEnum;
use trunkline_bench::content::{Content, INCOMPRESSIBLE_BYTES};
use trunkline_bench::generate::{Generated, Layout, Manifest, Name, Options, Workload, write_repo};
use trunkline_bench::trace::{Job, Land, Trace};

fn generate(name: Name, options: Options, seed: u64) -> Generated {
    Generated::new(&Workload::new(name, &options).unwrap(), seed, seed)
}

#[track_caller]
fn assert_near(measured: f64, wanted: f64, tolerance: f64) {
    assert!((measured / wanted - 1.0).abs() <= tolerance, "{measured} is not about {wanted}");
}

/// The median, mean and p99.
fn statistics(mut values: Vec<u64>) -> (f64, f64, f64) {
    values.sort_unstable();
    let mean = values.iter().sum::<u64>() as f64 / values.len() as f64;
    (values[values.len() / 2] as f64, mean, values[values.len() * 99 / 100] as f64)
}

#[track_caller]
fn assert_real_sizes(sizes: Vec<u64>) {
    let (median, mean, p99) = statistics(sizes);
    assert_near(median, 2_300.0, 0.03);
    assert_near(mean, 9_900.0, 0.04);
    assert_near(p99, 105_000.0, 0.05);
}

fn packed_bytes(bytes: &[u8], level: i32) -> f64 {
    zstd::bulk::compress(bytes, level).unwrap().len() as f64
}

#[test]
fn the_repository_has_the_sizes_and_duplicates_of_a_real_one() {
    let layout = generate(Name::Cold, Options::default(), 1).layout;
    let files: Vec<_> = (0..layout.files()).map(|index| layout.file(index)).collect();
    assert_eq!(files.iter().map(|file| &file.path).collect::<HashSet<_>>().len(), 200_000);
    assert_near(layout.bytes() as f64, 2e9, 0.04);
    assert_real_sizes(files.iter().map(|file| file.content.size).collect());
    let distinct = files.iter().map(|file| file.content).collect::<HashSet<_>>().len();
    assert_near(1.0 - distinct as f64 / 200_000.0, 0.05, 0.05);
}

#[test]
fn content_compresses_like_source_and_no_better() {
    let layout = generate(Name::Cold, Options::default(), 2).layout;
    let contents: BTreeSet<_> = (0..600).map(|index| layout.file(index).content).collect();
    let files: Vec<_> = contents.into_iter().map(Content::bytes).collect();
    let together = files.concat();
    let one_by_one = files.iter().map(|file| packed_bytes(file, 3)).sum();
    for packed in [one_by_one, packed_bytes(&together, 16)] {
        let ratio = together.len() as f64 / packed;
        assert!((3.0..=4.0).contains(&ratio), "it compresses {ratio} times");
    }

    let large = Content { size: INCOMPRESSIBLE_BYTES + 5, seed: 1, printable: false };
    assert_eq!(large.bytes().len() as u64, large.size);
    assert!(packed_bytes(&large.bytes(), 9) >= large.size as f64);
    let target = Content { size: 200, seed: 1, printable: true }.bytes();
    assert!(target.len() == 200 && target.iter().all(u8::is_ascii_graphic));
}

#[test]
fn lifelike_neighbours_resemble_each_other_as_source_code_does() {
    let layout = Layout::lifelike(20_000, 3);
    let files: Vec<_> = (0..1_500).map(|index| layout.file(index).content.bytes()).collect();
    let together = files.concat();
    let one_by_one: f64 = files.iter().map(|file| packed_bytes(file, 7)).sum();
    let in_blocks: f64 = together.chunks(1 << 20).map(|block| packed_bytes(block, 7)).sum();
    let (ratio, saved) = (together.len() as f64 / one_by_one, 1.0 - in_blocks / one_by_one);
    assert!((3.0..=4.0).contains(&ratio), "a file alone compresses {ratio} times");
    assert!((0.25..=0.37).contains(&saved), "compressing neighbours together saves {saved}");
    let paths: HashSet<_> = (0..layout.files()).map(|index| layout.file(index).path).collect();
    assert_eq!(paths.len(), 20_000);
}

#[test]
fn halyard_replaces_one_machine_in_five_and_reads_older_numbers() {
    let options = Options {
        files: Some(20_000),
        job_files: Some(400),
        past_jobs: Some(20),
        ..Options::default()
    };
    let Generated { trace, manifest, .. } = generate(Name::Halyard, options, 4);
    let (warm_up, scored): (Vec<_>, Vec<_>) =
        trace.jobs.iter().partition(|job| job.at_ms < manifest.warm_up_ms);
    let machines = |jobs: &[&Job]| BTreeSet::from_iter(jobs.iter().map(|job| job.machine));
    assert_eq!(machines(&warm_up).len(), 4);
    assert_eq!(machines(&scored).len(), 4 + 5);
    let (bursts, background): (Vec<&Job>, Vec<&Job>) =
        scored.iter().partition(|job| job.after.is_some());
    assert_eq!(bursts.len(), 5 * 50);
    let old = background.iter().filter(|job| job.at.is_some()).count();
    assert_near(old as f64 / background.len() as f64, 1.0 / 3.0, 0.25);
}

#[test]
fn lands_have_the_shape_of_real_commits() {
    let options = Options { rate: Some(1_000.0), ..Options::default() };
    let Generated { layout, trace, .. } = generate(Name::Lands, options, 3);
    assert_eq!(trace.lands.len(), 60_000);
    let (median, mean, p99) =
        statistics(trace.lands.iter().map(|it| it.changes.len() as u64).collect());
    assert_eq!(median, 2.0);
    assert_near(mean, 5.2, 0.05);
    assert_near(p99, 55.0, 0.07);

    let changes: Vec<_> = trace.lands.iter().flat_map(|land| &land.changes).collect();
    assert_real_sizes(changes.iter().filter_map(|it| Some(it.written()?.1.size)).collect());
    let imported: HashSet<_> = (0..layout.files()).map(|index| layout.file(index).path).collect();
    let (mut edits, mut adds, mut deletes) = (HashMap::<_, u64>::new(), 0.0, 0.0);
    for change in &changes {
        match (change.written(), imported.contains(&change.path)) {
            (None, _) => deletes += 1.0,
            (Some(_), false) => adds += 1.0,
            (Some(_), true) => *edits.entry(&change.path).or_default() += 1,
        }
    }
    assert_near(adds / changes.len() as f64, 0.06, 0.05);
    assert_near(deletes / changes.len() as f64, 0.03, 0.05);

    // Under Zipf's law, the edits in a band of ranks grow with the band to the power 1 - exponent.
    let mut counts: Vec<u64> = edits.into_values().collect();
    counts.sort_unstable_by(|one, other| other.cmp(one));
    let band = |first: usize| counts[first..10 * first].iter().sum::<u64>() as f64;
    assert_near(1.0 - (band(100) / band(10)).log10(), 0.65, 0.05);
}

#[test]
fn a_tenth_of_the_standard_burst_is_as_the_table_says() {
    let tenth = Options { scale: Some(0.1), ..Options::default() };
    let Generated { trace, manifest, layout } = generate(Name::Burst, tenth, 4);
    let seconds = (trace.end_ms() - manifest.warm_up_ms) as f64 / 1e3;
    assert_near(trace.lands.len() as f64 / seconds, 80.0, 0.01);
    assert_eq!(trace.lands.iter().map(|land| land.writer + 1).max(), Some(2_300));
    assert_eq!(manifest.node_cache_bytes, Some(layout.bytes() / 10));

    let scored = trace.jobs.iter().filter(|job| job.at_ms >= manifest.warm_up_ms);
    let mut bursts: BTreeMap<_, Vec<_>> = BTreeMap::new();
    scored.for_each(|job| bursts.entry(job.after.clone()).or_default().push(job));
    assert_near(bursts.remove(&None).unwrap().len() as f64 / seconds, 2.0, 0.01);
    assert_eq!(bursts.len(), 5);
    for (after, jobs) in &bursts {
        let start_ms = trace.lands.iter().find(|it| Some(&it.id) == after.as_ref()).unwrap().at_ms;
        assert_eq!(jobs.len(), 1_000);
        assert!(jobs.iter().all(|job| (start_ms..start_ms + 10_000).contains(&job.at_ms)));
        assert_eq!(jobs.iter().map(|job| &job.paths).collect::<HashSet<_>>().len(), 1_000);

        let machines: HashSet<_> = jobs.iter().map(|job| job.machine).collect();
        let earlier = trace.jobs.iter().filter(|job| job.at_ms < start_ms);
        let used: HashSet<_> = earlier.map(|job| job.machine).collect();
        assert_eq!((machines.len(), machines.difference(&used).count()), (95, 19));
        let hosts: HashSet<_> = machines.iter().map(|it| it % manifest.machine_stride).collect();
        assert_eq!((hosts.len(), manifest.machine_stride % 3), (95, 0));
    }
    for job in &trace.jobs {
        let files_of =
            |path: &String| if path.starts_with("area") && path.ends_with('/') { 400 } else { 1 };
        assert_near(f64::from(job.paths.iter().map(files_of).sum::<u32>()), 4_000.0, 0.01);
    }
    let scattered = trace.jobs.iter().filter(|job| job.paths.len() >= 4_000).count();
    assert_near(scattered as f64 / trace.jobs.len() as f64, 0.05, 0.2);
}

/// The first burst's land and jobs.
fn first_burst(generated: &Generated) -> (&Land, Vec<&Job>) {
    let Generated { trace, manifest, .. } = generated;
    let id = &manifest.bursts[0].land;
    let jobs = trace.jobs.iter().filter(|job| job.after.as_ref() == Some(id));
    (trace.lands.iter().find(|land| &land.id == id).unwrap(), jobs.collect())
}

fn files_named(job: &Job) -> u64 {
    let is_project = |path: &String| path.contains("/proj") && path.ends_with('/');
    job.paths.iter().map(|path| if is_project(path) { 400 } else { 1 }).sum()
}

#[test]
fn a_sweep_and_a_move_come_from_afar_and_no_other_land_touches_their_files() {
    for (name, files, job_count) in [(Name::Sweep, 30_000, 500), (Name::Move, 20_000, 200)] {
        let generated = generate(name, Options::default(), 9);
        let (land, jobs) = first_burst(&generated);
        let written = Vec::from_iter(land.changes.iter().filter(|it| it.written().is_some()));
        assert_eq!((written.len(), jobs.len(), land.writer % 3), (files, job_count, 1));
        assert_eq!(jobs[0].at_ms, land.at_ms);
        let paths: BTreeSet<_> = land.changes.iter().map(|change| &change.path).collect();
        let others = generated.trace.lands.iter().filter(|other| !other.id.starts_with(&land.id));
        assert!(others.flat_map(|it| &it.changes).all(|change| !paths.contains(&change.path)));
        for folder in jobs.iter().flat_map(|job| &job.paths).filter(|path| path.ends_with('/')) {
            assert!(paths.range::<String, _>(folder..).next().unwrap().starts_with(folder));
        }
        jobs.iter().for_each(|job| assert_near(files_named(job) as f64, 4_000.0, 0.01));
    }
}

#[test]
fn a_move_keeps_the_imported_contents_which_no_other_workload_changes() {
    let generated = generate(Name::Move, Options::default(), 10);
    let files = (0..generated.layout.files()).map(|index| generated.layout.file(index));
    let mut moved: HashMap<_, _> = files.map(|it| (it.path, (it.mode, it.content))).collect();
    let sources = first_burst(&generated).0.changes.iter();
    let sources: HashMap<_, _> =
        sources.filter_map(|it| Some((it.moved_from.clone()?, it.written()?))).collect();
    moved.retain(|path, _| sources.contains_key(path));
    assert!(moved.len() == 20_000 && moved == sources);
    for name in [Name::Lands, Name::Sweep] {
        let lands = generate(name, Options::default(), 10).trace.lands;
        assert!(lands.iter().flat_map(|it| &it.changes).all(|it| !moved.contains_key(&it.path)));
    }
}

#[test]
fn a_crowded_region_is_as_the_table_says() {
    let generated = generate(Name::Crowded, Options::default(), 11);
    let (land, jobs) = first_burst(&generated);
    let sizes = Vec::from_iter(jobs.iter().map(|job| files_named(job)));
    assert_near(*sizes.iter().max().unwrap() as f64, 20_000.0, 0.01);
    assert_near(statistics(sizes).1, 6_000.0, 0.06);
    let machines: HashSet<_> = jobs.iter().map(|job| job.machine).collect();
    let earlier = generated.trace.jobs.iter().filter(|job| job.at_ms < land.at_ms);
    let empty = machines.difference(&earlier.map(|job| job.machine).collect()).count();
    assert_eq!((jobs.len(), machines.len(), empty), (700, 70, 18));
    assert!(machines.iter().all(|machine| machine % 3 == 1));
}

#[test]
fn one_region_can_have_all_machines_of_a_burst() {
    let options = Options { scale: Some(0.02), one_region: true, ..Options::default() };
    let Generated { trace, manifest, .. } = generate(Name::Burst, options, 11);
    let hosts: HashSet<_> =
        trace.jobs.iter().map(|job| job.machine % manifest.machine_stride).collect();
    assert_eq!(hosts, (0..19).map(|host| 3 * host + 1).collect());
}

#[test]
fn every_workload_survives_its_file_and_follows_its_seed() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("trace.jsonl");
    for &name in Name::value_variants() {
        let small = || Options {
            files: Some(20_000),
            scale: Some(0.01),
            seconds: Some(0.5),
            job_files: name.is_real_size().then_some(400),
            past_jobs: Some(20),
            ..Options::default()
        };
        let trace = generate(name, small(), 5).trace;
        trace.write(&file).unwrap();
        assert!(Trace { digest: 0, ..Trace::read(&file).unwrap() } == trace, "{name}");
        assert!(generate(name, small(), 5).trace == trace, "{name}");
        assert!(generate(name, small(), 6).trace != trace, "{name}");
    }
}

#[test]
fn a_trace_may_lack_a_manifest_but_not_have_a_damaged_one() {
    let dir = tempfile::tempdir().unwrap();
    let beside = || Manifest::beside(&dir.path().join("trace.jsonl"));
    assert!(beside().unwrap().is_none());
    generate(Name::Smoke, Options::default(), 8).write_trace(dir.path()).unwrap();
    assert_eq!(beside().unwrap().unwrap().seed, 8);
    std::fs::write(dir.path().join("workload.json"), "{").unwrap();
    assert!(beside().is_err());
}

#[test]
fn the_git_repository_holds_the_layout_and_follows_its_seed() {
    let dir = tempfile::tempdir().unwrap();
    let layout =
        generate(Name::Smoke, Options { files: Some(2_400), ..Options::default() }, 7).layout;
    let git = |repo: &str, arguments: &[&str]| {
        let output =
            Command::new("git").arg("-C").arg(dir.path().join(repo)).args(arguments).output();
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
        output.unwrap().stdout
    };
    for repo in ["one", "other"] {
        write_repo(&layout, &dir.path().join(repo)).unwrap();
    }
    git("one", &["fsck", "--strict"]);
    assert_eq!(git("one", &["rev-parse", "HEAD"]), git("other", &["rev-parse", "HEAD"]));
    let listing = git("one", &["ls-tree", "-r", "HEAD"]);
    assert_eq!(listing.iter().filter(|&&byte| byte == b'\n').count(), 2_400);
    for file in [0, 1_000, 2_399].map(|index| layout.file(index)) {
        assert_eq!(git("one", &["show", &format!("HEAD:{}", file.path)]), file.content.bytes());
    }
}
