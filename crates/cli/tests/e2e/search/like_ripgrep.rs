//! The command's output and exit code are ripgrep's, byte for byte.

use rustix::process::Signal;

use super::wait_until_indexed;
use crate::harness::{Cluster, needs, wait_until};

const SEARCHES: [&str; 27] = [
    "needle",
    "-n -i NEEDLE",
    "-l needle",
    "-n -C 2 needle",
    "-w needle",
    "-F 'needle(1)'",
    "-n 'needle$'",
    "-n '^needle'",
    "-i task",
    "-i ΣΟΦΌΣ",
    r"'(?-u)caf\xe9'",
    r"-n 'row 1\d999$'",
    "'ne+dle|hay(stack)?'",
    "-l .",
    "-n '^$'",
    "-g '*.rs' needle",
    "-g '!deep' -g '!*.txt' needle",
    "-g 'src/**' -i needle",
    "needle src",
    "-n needle src/main.rs",
    "needle ./odd/ src/deep",
    "needle src/deep odd/crlf.txt src",
    "needle link/ link/deep/lib.rs",
    "needle needle",
    "-g 'link/*' needle link src",
    "needle link/typo src",
    "absent",
];

/// A cluster whose trunk has awkward files, and a full checkout `work` of it.
fn cluster_with_awkward_files() -> Cluster {
    let cluster = Cluster::small();
    cluster.land("Begin", &[(".gitignore", "out/\n*.log\n")]);
    cluster.run("checkout work").ok();
    let utf16 = || "\u{feff}hay\r\nneedle σοφός\r\n".encode_utf16();
    let rows = String::from_iter((0..150_000).map(|number| format!("row {number}\n")));
    let files: [(&str, Vec<u8>); 14] = [
        ("src/main.rs", "hay\n\nneedle(1)\nhay\nhay\nhay\nhay\nhay\nneedles".into()),
        ("src/deep/lib.rs", "Needle\nneedle\n".into()),
        ("src.txt", "needle\n".into()),
        (".hidden/file", "needle\n".into()),
        ("odd/crlf.txt", "needle\r\n\r\nhay\r\n".into()),
        ("odd/bom.txt", "\u{feff}needle\n".into()),
        ("odd/utf16le", utf16().flat_map(u16::to_le_bytes).collect()),
        ("odd/utf16be", utf16().flat_map(u16::to_be_bytes).collect()),
        ("odd/latin1", b"caf\xe9 needle \x1b[31m\n".into()),
        ("odd/folding", "TA\u{17f}\u{212a}\n".into()),
        ("odd/binary", b"a needle\n\0needle\n".into()),
        ("odd/empty", Vec::new()),
        ("big/rows", format!("{rows}needle\n").into()),
        ("big/line", format!("{} needle\nhay\n", "x".repeat(9 << 19)).into()),
    ];
    files.iter().for_each(|(path, bytes)| cluster.write(&format!("work/{path}"), bytes));
    let land = r"cd work; ln -s src/main.rs needle; ln -s src link; echo needle > $'odd/\xff'
                 trunkline land -m Add";
    cluster.shell(land).ok();
    cluster
}

/// Runs ripgrep in the folder `files`, and `trunkline grep` with these flags in the folder `here`.
#[track_caller]
fn compare(cluster: &Cluster, files: &str, here: &str, flags: &str, searches: &[&str]) {
    for search in searches {
        let ripgrep =
            format!("cd {files}; rg --no-ignore --hidden --sort path {search} -g '!.trunkline'");
        let (expected, actual) =
            (cluster.shell(&ripgrep), cluster.run_in(here, &format!("grep {flags} {search}")));
        let is_same =
            (expected.code(), &expected.output.stdout) == (actual.code(), &actual.output.stdout);
        assert!(is_same, "{flags} {search}\nripgrep:\n{expected}\ntrunkline:\n{actual}");
    }
}

#[test]
fn the_answer_is_the_same_while_the_index_is_missing_current_or_damaged() {
    if !needs::programs(&["rg"]) {
        return;
    }
    let cluster = cluster_with_awkward_files();
    let fetched = || cluster.metric("search-1", "trunkline_search_fetched_objects_total");
    assert_eq!(fetched(), 0, "a node that nobody uses reads nothing");
    // No index can be built while a file is in the place of its folder.
    cluster.write("cluster/search-1/data/search-index", "");
    compare(&cluster, "work", "", "", &SEARCHES);
    assert_eq!(cluster.metric("search-1", "trunkline_search_indexed"), 0);

    cluster.shell("rm cluster/search-1/data/search-index").ok();
    wait_until_indexed(&cluster);
    let restart = || {
        cluster.stop("search-1", Signal::KILL);
        cluster.restart();
    };
    restart();
    compare(&cluster, "work", "", "", &["-F 'needle(1)'"]);
    assert_eq!(cluster.metric("search-1", "trunkline_search_read_files_total"), 1);
    compare(&cluster, "work", "", "", &SEARCHES);
    assert_eq!(fetched(), 0, "the index has all that these searches read");

    let in_index = |script: &str| {
        cluster.shell(&format!("cd cluster/search-1/data/search-index; {script}")).ok()
    };
    let damaged = in_index("shred -n 1 -x *.contents; ls *.contents");
    compare(&cluster, "work", "", "", &SEARCHES[..4]);
    wait_until("the damaged copy is replaced", || !in_index("ls").contains(&damaged));
    in_index("truncate -s -1 *.index");
    restart();
    compare(&cluster, "work", "", "", &SEARCHES[..4]);
    wait_until_indexed(&cluster);
}

#[test]
fn every_kind_of_revision_can_be_searched() {
    if !needs::programs(&["rg"]) {
        return;
    }
    let cluster = cluster_with_awkward_files();
    wait_until_indexed(&cluster);
    let history = "trunkline branch create release --at 2; trunkline tag create v1 --at 2
        cd work; rm -r big src.txt; mv src/deep src/moved; echo needle > src/deep; trunkline land -m Move
        echo 'a drafted needle' >> src/main.rs; rm odd/bom.txt; trunkline commit -m Draft; trunkline draft save
        cd ..; trunkline checkout fix --at release
        cd fix; echo 'a fixed needle' > odd/binary; trunkline land -m Fix";
    cluster.shell(history).ok();
    cluster.land("Later", &[("later", "needle\n")]);
    wait_until_indexed(&cluster);
    for at in ["1", "2", "3", "head", "v1", "release", "d1", "head+d1"] {
        cluster.run(&format!("checkout at-{at} --at {at}")).ok();
        compare(&cluster, &format!("at-{at}"), "", &format!("--at {at}"), &SEARCHES[1..4]);
    }
    compare(&cluster, "at-d1", "at-d1", "", &SEARCHES[1..4]);
    for round in 0..10 {
        cluster.land("Again", &[("again", &format!("round {round}"))]);
        assert_eq!(cluster.run("grep round").ok(), format!("again:round {round}\n"));
    }
}

#[test]
fn a_working_copy_is_searched_with_its_commits_and_edits() {
    if !needs::programs(&["rg"]) {
        return;
    }
    let cluster = cluster_with_awkward_files();
    let mut copies = vec!["work", "part"];
    cluster.run("checkout part src").ok();
    if needs::fuse() {
        cluster.run("mount mounted").ok();
        copies.push("mounted");
    }
    cluster.land("Not pulled", &[("src/later", "needle\n")]);
    let edits =
        "echo 'a committed needle' >> main.rs; echo needle > gone; trunkline commit -m Local
        rm gone; mv deep moved; ln -s moved deep; echo 'a new needle' > new.rs
        mkdir -p out/x; echo 'an ignored needle' | tee out/x/built a.log";
    for copy in copies {
        cluster.shell(&format!("cd {copy}/src; {edits}")).ok();
        compare(&cluster, "work", copy, "", &SEARCHES[..4]);
        let from_folder = [
            "-n needle",
            "-g 'moved/*' needle",
            "needle ../odd",
            "needle new.rs",
            "needle deep/lib.rs",
            "needle gone",
            "needle ../odd . -g 'odd/*' -g '*.rs'",
            "needle .. -g '!../big' -g '!../src/out'",
            "needle out/x",
        ];
        compare(&cluster, "work/src", &format!("{copy}/src"), "", &from_folder);
    }
}
