//! Runs `smoke` against the real `trunkline` program, in one process and in slices.

use std::fs::OpenOptions;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::SystemTime;

use serde_json::Value;
use trunkline_bench::record::{Record, Target};

const BENCH: &str = env!("CARGO_BIN_EXE_trunkline-bench");

/// Testing the workspace builds the product beside the benchmark. Testing only this crate does not.
fn product() -> PathBuf {
    let program = Path::new(BENCH).with_file_name("trunkline");
    if !program.exists() {
        let release = program.parent().unwrap().ends_with("release").then_some("--release");
        let mut cargo = Command::new(env!("CARGO"));
        succeed(cargo.args(["build", "--package", "trunkline"]).args(release).output().unwrap());
    }
    program
}

#[track_caller]
fn succeed(output: Output) -> String {
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    stdout.into_owned()
}

fn start(program: impl AsRef<Path>, dir: &Path, arguments: &str) -> Child {
    let mut command = Command::new(program.as_ref());
    command.current_dir(dir).args(arguments.split_whitespace()).env("TRUNKLINE_BIN", product());
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[track_caller]
fn bench(dir: &Path, arguments: &str) -> String {
    succeed(start(BENCH, dir, arguments).wait_with_output().unwrap())
}

#[track_caller]
fn assert_all_played_and_right(report: &Path) -> Value {
    let report: Value = serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    let count = |pointer: &str| report.pointer(pointer).and_then(Value::as_u64).expect(pointer);
    assert_eq!((count("/wrong"), count("/failed")), (0, 0), "{report:#}");
    assert!(count("/lands/accepted") > 30 && count("/lands/refused") > 3, "{report:#}");
    assert!(count("/jobs/count") > 20 && count("/readable/0/count") > 5, "{report:#}");
    assert!(report["jobs"]["worst_ms"].is_f64() && report["readable"][0]["worst_ms"].is_f64());
    report
}

/// Lists a test as skipped. In CI it fails instead.
fn skip(what: &str, need: &str) {
    assert!(std::env::var_os("CI").is_none(), "this test needs {need}");
    if let Some(list) = std::env::var_os("SKIPPED_TESTS_FILE") {
        let mut list = OpenOptions::new().append(true).open(list).unwrap();
        writeln!(list, "SKIPPED {what}, for want of {need}").unwrap();
    }
}

#[test]
fn runs_share_a_prepared_cluster_and_leave_it_unchanged() {
    let mut probe = Command::new("unshare");
    if !probe.args(["--net", "--mount", "true"]).status().is_ok_and(|status| status.success()) {
        return skip("the benchmark's prepared clusters", "root and namespaces");
    }
    let dir = tempfile::tempdir().unwrap();
    bench(dir.path(), "prepare prepared --files 2000 --replicas 1 --seed 1");
    let listing = || {
        let mut find = Command::new("find");
        find.arg(dir.path().join("prepared")).args(["-printf", "%p %s %T@\n"]);
        succeed(find.output().unwrap())
    };
    let before = listing();
    let common = "--prepared prepared --work-dir work --job-files 300 --seed 1";
    let cost = start(BENCH, dir.path(), &format!("job-cost {common} --held 65 --kinds graphs"));
    let dense = format!(
        "run dense {common} --bursts 1 --burst-jobs 4 --past-jobs 14 --seconds 2 --writers 5 \
         --machine-memory-gib 2 --report report.json"
    );
    let summary = bench(dir.path(), &dense);
    let cost = succeed(cost.wait_with_output().unwrap());
    assert!(summary.ends_with("result wrong=0 failed=0\n"), "{summary}");
    assert!(cost.starts_with("graphs.65.x1 ") && cost.ends_with("wrong=0 failed=0\n"), "{cost}");
    let report: Value =
        serde_json::from_slice(&std::fs::read(dir.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(report["real_size"]["groups"][0]["measured"]["count"], 4);
    assert!(report["real_size"]["per_job"]["regional_mb"].as_f64() > Some(0.0), "{report:#}");
    let time_spent = &report["time_spent"];
    assert_eq!(time_spent["phases"][2]["jobs"]["count"], 4, "{time_spent:#}");
    assert!((1..2048).contains(&time_spent["unreclaimable_peak_mib"].as_u64().unwrap()));
    assert_eq!(listing(), before);
}

#[test]
fn smoke_runs_with_no_wrong_answer_and_a_full_report() {
    let dir = tempfile::tempdir().unwrap();
    let summary = bench(dir.path(), "run smoke --seed 1 --report report.json");
    assert!(summary.ends_with("result wrong=0 failed=0\n"), "{summary}");
    let report = assert_all_played_and_right(&dir.path().join("report.json"));
    // Each of these comes from a metric of the product's, and is null if that is renamed.
    for pointer in [
        "/traffic/origin/reads/contents_over_lacked",
        "/traffic/origin/bytes/trees",
        "/roles/replica/cpu_s",
        "/roles/replica/peak_bytes",
        "/roles/replica/peaks/trunkline_write_behind_backlog",
        "/roles/cache/hit_rate",
        "/roles/node_cache/hit_rate",
        "/roles/node_cache/cpu_s",
    ] {
        assert!(report.pointer(pointer).is_some_and(Value::is_number), "{pointer} in {report:#}");
    }
}

#[test]
fn jobs_in_mounts_read_their_own_paths_and_a_sample_of_others() {
    if OpenOptions::new().write(true).open("/dev/fuse").is_err() {
        return skip("the benchmark's jobs in mounts", "FUSE");
    }
    let dir = tempfile::tempdir().unwrap();
    let flags = "--method mount --replicas 1 --caches 1 --report report.json";
    bench(dir.path(), &format!("run smoke --seed 6 {flags}"));
    assert_all_played_and_right(&dir.path().join("report.json"));
}

#[test]
fn jobs_in_containers_share_their_machines_node_cache() {
    let sandbox =
        Command::new("bwrap").args(["--unshare-all", "--ro-bind", "/", "/", "true"]).output();
    if !sandbox.is_ok_and(|output| output.status.success()) {
        return skip("the benchmark's jobs in containers", "bubblewrap and user namespaces");
    }
    let dir = tempfile::tempdir().unwrap();
    bench(
        dir.path(),
        "run smoke --seed 5 --containers --replicas 1 --caches 1 --report report.json",
    );
    let report = assert_all_played_and_right(&dir.path().join("report.json"));
    assert!(report["roles"]["node_cache"]["hit_rate"].as_f64().unwrap() > 0.0, "{report:#}");
}

#[test]
fn a_move_too_large_for_json_lands_without_its_contents_and_its_burst_is_reported() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--files 16000 --scale 0.02 --cold --rate 5 --seconds 1 --replicas 1 --caches 1";
    bench(dir.path(), &format!("run move --seed 1 {flags} --report report.json"));
    let report = std::fs::read(dir.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let burst = &report["burst"];
    assert!(burst["count"] == 4 && burst["files_per_job"].as_u64().unwrap() > 400, "{burst:#}");
    assert!(burst["each"][0]["land_staged_ms"].is_f64(), "{burst:#}");
    assert!(report["store"]["caught_up_s"].is_f64() && report["cpu_ms_per_job"].is_f64());
    let written = &report["roles"]["replica"]["counters"]["trunkline_store_writes_total"];
    assert!(written.as_f64().unwrap() < 1_600.0, "{written} objects were written");
}

/// Stops a cluster when the test ends, however it does.
struct Down<'a>(&'a Path);

impl Drop for Down<'_> {
    fn drop(&mut self) {
        start(product(), self.0, "down --dir cluster").wait().unwrap();
    }
}

#[test]
fn slices_merge_into_one_run_and_a_second_run_needs_no_new_import() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path();
    let _down = Down(dir);
    succeed(
        start(product(), dir, "up --detach --dir cluster --regions 3 --caches 1 --port 0")
            .wait_with_output()
            .unwrap(),
    );
    let address = std::fs::read(dir.join("cluster/cluster.json")).unwrap();
    let address: Value = serde_json::from_slice(&address).unwrap();
    bench(dir, "generate smoke --seed 2 --out first");
    let trace = std::fs::read_to_string(dir.join("first/trace.jsonl")).unwrap();
    let after_refusal = r#"{"at_ms":1300,"op":"checkout","job":999,"machine":1,"after":"2-no-such-file","paths":["odd/"]}"#;
    std::fs::write(dir.join("first/trace.jsonl"), trace + after_refusal).unwrap();
    let mut import = Command::new(product());
    import.current_dir(dir).args(["--json", "import", "git", "first/repo.git"]);
    import.env("TRUNKLINE_URL", address["url"].as_str().unwrap());
    import.env("TRUNKLINE_TOKEN", address["token"].as_str().unwrap());
    import.env("TRUNKLINE_CACHE_DIR", dir.join("importer"));
    let imported: Value = serde_json::from_str(&succeed(import.output().unwrap())).unwrap();

    let cluster = "--cluster cluster/cluster.json";
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3;
    let audit = format!("--writers 0/1 --audit {} --linger-s 0", imported["head"]);
    let parts = [audit.as_str(), "--machines 0/3", "--machines 1/3", "--machines 2/3"];
    let slices: Vec<_> = (parts.iter().enumerate())
        .map(|(index, part)| {
            let common = format!("--trace first/trace.jsonl --start-at {start_at} {cluster}");
            start(BENCH, dir, &format!("slice {common} {part} --record {index}.record"))
        })
        .collect();
    let outputs: Vec<_> = slices.into_iter().map(Child::wait_with_output).collect();
    outputs.into_iter().for_each(|output| drop(succeed(output.unwrap())));
    let merge = "merge --repo first/repo.git --trace first/trace.jsonl 0.record 1.record 2.record";
    bench(dir, &format!("{merge} 3.record --report first.json"));
    assert_all_played_and_right(&dir.join("first.json"));
    let jobs = Record::read(&dir.join("2.record")).unwrap().jobs;
    let gave_up = jobs.iter().any(|job| matches!(job.target, Target::Head { gave_up: true, .. }));
    assert!(!gave_up, "a job must hear that another slice's land was refused");
    assert!(!bench(dir, merge).contains("failed=0"), "a lost record's jobs must count as failed");

    // The third run learns of the first run's files only from the audit cache.
    for (name, seed) in [("second", 3), ("third", 5)] {
        bench(
            dir,
            &format!("generate smoke --seed {seed} --repo-seed 2 --trace-only --out {name}"),
        );
        let replay = format!("replay --repo first/repo.git --trace {name}/trace.jsonl");
        bench(dir, &format!("{replay} --report later.json --audit-cache audit-cache {cluster}"));
        let later = assert_all_played_and_right(&dir.join("later.json"));
        assert!(later["inherited_lands"].as_u64().unwrap() > 30);
        let cached = Record::read(&dir.join("audit-cache")).unwrap().audit.unwrap();
        assert_eq!(later["inherited_lands"], cached.start - cached.imported);
    }

    // The checker must object to real answers too, when the model starts from other files.
    bench(dir, "generate smoke --seed 4 --out other");
    let mismatched = format!("{} 3.record", merge.replace("first/repo.git", "other/repo.git"));
    let output = start(BENCH, dir, &mismatched).wait_with_output().unwrap();
    assert!(!output.status.success() && output.stdout.starts_with(b"WRONG"), "{output:?}");
}

#[test]
fn a_busy_hour_of_the_queue_ejects_some_changes_and_keeps_the_trunk_green() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path();
    let _down = Down(dir);
    let up = start(product(), dir, "up --detach --dir cluster --caches 1 --port 0");
    succeed(up.wait_with_output().unwrap());
    let cluster = "--cluster cluster/cluster.json";
    let lands =
        bench(dir, &format!("queue-backlog --entries 20 --folders 2 --seconds 1 {cluster}"));
    assert!(lands.contains("count=80") && !lands.contains("inf"), "{lands}");
    let day = bench(
        dir,
        &format!("queue-day --seed 1 --changes 300 --projects 100 --speedup 1000 {cluster}"),
    );
    assert!(day.contains("broken=0") && !day.contains("ejections=0"), "{day}");
}
