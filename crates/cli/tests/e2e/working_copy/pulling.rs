//! Pulls and backouts that could do less, or more, than they say.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;

use serde_json::json;

use super::{Kind, printed};
use crate::harness::{Cluster, needs};

#[track_caller]
fn check_in_every_kind(first_land: &str, script: &str, expected: &str) {
    for kind in Kind::all() {
        assert_eq!(printed(&kind.in_new_cluster(first_land), script), expected, "{kind:?}");
    }
}

/// Takes a stranger's draft that adds a file, which the trunk then adds too, and pulls.
fn pull_under_draft(cluster: &Cluster, id: &str, path: &str) -> String {
    let draft = json!({"base": 1, "message": "Typo", "changes": [{"path": path, "text": "key"}]});
    let id = String::from_iter(id.bytes().map(|byte| format!("%{byte:02X}")));
    let put = ["--request", "PUT", "--json", &draft.to_string()];
    assert_eq!(cluster.curl("replica-1", &format!("/v1/draft/{id}"), &put).status, 200);
    cluster.land("Other", &[(path, "other")]);
    printed(cluster, "quietly draft take d1; trunkline status; trunkline log; code pull")
}

#[test]
fn the_id_of_a_draft_leads_no_write_out_of_the_displaced_folder() {
    let cluster = Kind::Plain.in_new_cluster("touch a");
    let outside = cluster.path("outside");
    let path = &outside.to_str().unwrap()[1..];
    pull_under_draft(&cluster, "////////typo", path);
    printed(&cluster, &format!("quietly pull --abort; rm {path}; quietly drop"));
    assert!(!outside.exists());

    let cluster = Kind::Plain.in_new_cluster("touch a");
    pull_under_draft(&cluster, "../.././typo", "planted");
    let script = "quietly pull --abort; rm planted; quietly drop; find .trunkline -name planted";
    assert_eq!(printed(&cluster, script), ".trunkline/displaced/1/________-dropped/planted\n");
}

#[test]
fn the_id_of_a_draft_sends_no_control_character_to_the_terminal() {
    let shown = pull_under_draft(&Kind::Plain.in_new_cluster("touch a"), "\x1b[2Jtypo", "new");
    assert!(shown.contains("[2Jtypo") && !shown.contains('\x1b'), "{shown:?}");
}

#[test]
fn an_uncommitted_edit_does_not_resolve_the_conflict_of_a_renamed_binary_file() {
    let script = r"mv logo icon; quietly commit -m Rename
        printf '\0committed' > icon; quietly commit -m Redraw; printf '\0experiment' > icon
        elsewhere 'printf \\0theirs > logo'
        code land --pull; code land; quietly pull --abort; tail -c +2 icon";
    check_in_every_kind(r"printf '\0old' > logo", script, "3\n3\nexperiment");
}

#[test]
fn a_pull_refuses_a_commit_whose_submodule_link_does_not_merge() {
    let commit = |digit: &str| {
        format!(
            "git -C git update-index --add --cacheinfo 160000,{},link
            git -C git -c user.name=A -c user.email=a@example.com commit -qam Link\n",
            digit.repeat(40)
        )
    };
    let [first, second, third] = ["1", "2", "3"].map(commit);
    for kind in Kind::all() {
        let cluster = Cluster::small();
        let history = format!(
            "git init -q git; mkdir git/link; echo 1 > git/code; git -C git add code\n{first}\
            echo 2 > git/code\n{second}{third}trunkline import git git; {} work --at 2",
            kind.command()
        );
        cluster.shell(&history).ok();
        let script = "quietly backout 2; code land --pull; grep -c 'submodule link' ../said
            trunkline cat code --at head; quietly drop; quietly pull; cat code";
        assert_eq!(printed(&cluster, script), "1\n1\n2\n1\n", "{kind:?}");
    }
}

#[test]
fn an_abort_brings_back_the_files_of_a_draft_that_has_landed() {
    let script =
        "mkdir feature; echo 1 > feature/one; quietly draft save -m Feature; quietly submit d1
        echo mine > a; quietly commit -m Mine; elsewhere 'echo theirs > a'
        code pull; quietly pull --abort; trunkline status | tail -n1; cat feature/one";
    check_in_every_kind("echo old > a", script, "3\nNothing to commit.\n1\n");
}

#[test]
fn an_edit_that_equals_the_new_base_survives_a_pull() {
    let script = "echo feature > a; quietly draft save -m Feature; quietly submit d1
        echo debugging >> a; touch b; quietly commit -m More; echo feature > a
        quietly pull; cat a";
    check_in_every_kind("echo old > a", script, "feature\n");
}

#[test]
fn a_mount_writes_only_the_edited_file_of_a_folder_that_the_trunk_has_renamed() {
    if !needs::fuse() {
        return;
    }
    let cluster =
        Kind::Mount.in_new_cluster("mkdir old; seq 9 > old/edited; seq 11 19 > old/other");
    let script = "echo mine >> old/edited; elsewhere 'mv old new'; quietly pull
        tail -qn1 new/*; cd ..; quietly daemon stop; ls work/.trunkline/upper/new";
    assert_eq!(printed(&cluster, script), "mine\n19\nedited\n");
}

#[test]
fn an_edit_follows_a_file_that_has_taken_the_name_of_a_folder() {
    let script = "echo mine >> list; elsewhere 'rm -r place; mv list place'
        code pull; ls; tail -n2 place; trunkline status | tail -n1";
    let expected = "0\nplace\n9\nmine\n  modified place\n";
    check_in_every_kind("seq 9 > list; mkdir place; echo old > place/old", script, expected);
}

#[test]
fn a_land_keeps_the_folder_that_it_has_emptied_and_a_pull_does_not() {
    let script = "rm ours/old; quietly land -m Delete; touch ours/new
        elsewhere 'rm theirs/old'; quietly pull; ls";
    check_in_every_kind("mkdir ours theirs; touch ours/old theirs/old", script, "ours\n");
}

#[test]
fn no_command_puts_a_tracked_file_into_another_working_copy() {
    let script = "rm -r dropped; quietly commit -m Delete
        for inner in dropped restored pulled; do quietly checkout $inner a --method plain; done
        code drop; code backout 2; elsewhere 'mkdir pulled; touch pulled/new'; code pull
        grep -c 'another working copy' ../said; ls pulled restored; trunkline status | tail -n1
        quietly release pulled; code pull";
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster("mkdir dropped restored; touch a dropped/f restored/f");
        printed(&cluster, "rm -r restored; quietly land -m Delete");
        let expected = "1\n1\n1\n1\npulled:\na\n\nrestored:\na\nNothing to commit.\n0\n";
        assert_eq!(printed(&cluster, script), expected, "{kind:?}");
    }
}

#[test]
fn a_backout_follows_landed_and_local_renames() {
    let script = "seq 11 19 > added; sed -i s/1/bad/ list; quietly land -m Bad
        mv added renamed; mv list moved; quietly land -m Rename
        mv moved mine; quietly commit -m Mine
        quietly backout 2; ls; head -n1 mine; trunkline status | tail -n1";
    check_in_every_kind("seq 9 > list", script, "mine\n1\nNothing to commit.\n");
}

#[test]
fn a_backout_follows_a_rename_out_of_the_paths_of_a_checkout() {
    let cluster = Cluster::small();
    super::elsewhere(&cluster, "mkdir app; touch app/a; seq 9 > app/list");
    super::elsewhere(&cluster, "sed -i s/1/bad/ app/list");
    super::elsewhere(&cluster, "mkdir lib; mv app/list lib");
    cluster.run("checkout work app").ok();
    let script = "quietly backout 2; quietly land; trunkline cat lib/list | head -n1; ls app";
    assert_eq!(printed(&cluster, script), "1\na\n");
}

/// A relay lands a colleague's edit of the same file just before each of the user's lands arrives.
#[test]
fn land_with_pull_names_the_merge_queue_when_it_gives_up() {
    let cluster = Kind::Plain.in_new_cluster("seq 20 > busy");
    let node = cluster.node("replica-1").url.replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (announce, arrivals) = mpsc::channel::<Option<mpsc::Sender<()>>>();
    let ending = announce.clone();
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let (mut far, announce) = (TcpStream::connect(&node).unwrap(), announce.clone());
            let [mut from, mut to] = [&far, &near].map(|it| it.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(count @ 1..) = near.read(&mut buffer) {
                    if buffer[..count].windows(7).any(|it| it == b"Unlucky") {
                        let (go_on, overtaken) = mpsc::channel();
                        announce.send(Some(go_on)).unwrap();
                        overtaken.recv().unwrap();
                    }
                    let _ = far.write_all(&buffer[..count]);
                }
            });
        }
    });
    let cluster = &cluster;
    let land = thread::scope(|scope| {
        scope.spawn(move || {
            for (round, go_on) in arrivals.into_iter().map_while(|it| it).enumerate() {
                let rest = String::from_iter((2..=20).map(|line| format!("{line}\n")));
                cluster.land("Theirs", &[("busy", &format!("round {round}\n{rest}"))]);
                go_on.send(()).unwrap();
            }
        });
        cluster.shell("sed -i s/20/ours/ work/busy").ok();
        let land = cluster.run_in("work", &format!("land --pull -m Unlucky --url {url}"));
        ending.send(None).unwrap();
        land
    });
    let said = land.to_string();
    assert_eq!((land.code(), said.matches("Pulled to").count()), (3, 20), "{said}");
    assert!(said.contains("merge queue") && said.contains("trunkline submit --wait"), "{said}");
}
