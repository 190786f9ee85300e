//! Nothing lands that the user has taken back, or has never seen.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;

use super::interrupted::{killer, was_killed};
use super::landed::commit_count;
use super::{Kind, printed};
use crate::harness::{Cluster, needs, wait_until};
use crate::review::Person;
use crate::upgrades::version::Version;

const FILES: &str = "seq 1 20 > a; echo b > b";
/// Saves d1 here, and has a colleague's working copy save d2 with a fix.
const FIXED_BY_A_COLLEAGUE: &str = "set -e
    sed -i s/^3$/feature/ a; quietly draft save -m Feature
    (cd ..; quietly checkout bob; cd bob; quietly draft take d1; sed -i s/^18$/fix/ a; quietly draft save)";

#[test]
fn taking_a_commit_back_cancels_its_waiting_submit() {
    let cluster = Kind::Plain.in_new_cluster(r#"mkdir app; echo "owners = ['olga']" > app/POLICY"#);
    let admin = Person::admin(&cluster);
    printed(
        &cluster,
        "echo 1 > a; quietly commit -m Low; echo 1 > app/b; quietly draft save -m Top",
    );
    let status = cluster.run_in("work", "status --json").json();
    let waits =
        || !admin.draft(status["commits"][1]["change_id"].as_str().unwrap())["waiting"].is_null();
    for take_back in [
        "quietly drop",
        "quietly shelve",
        "quietly commit --amend --into d1 -m Other",
        "quietly undo",
    ] {
        printed(&cluster, "quietly submit --wait");
        cluster.land("Other", &[("other", take_back)]);
        printed(
            &cluster,
            "set -e; quietly pull; quietly undo; echo 1 > c; quietly commit -m Next; quietly undo; rm c",
        );
        assert!(waits());
        assert!(printed(&cluster, &format!("{take_back}; cat ../said")).contains("Cancelled"));
        assert!(!waits(), "{take_back}");
        printed(&cluster, "quietly undo");
    }
}

#[test]
fn an_abandoned_draft_does_not_go_along_with_the_next_change() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let script =
        "set -e; echo bad > a; quietly draft save -m Bad; quietly draft abandon; echo fix > b
        code draft save -m Typo; code land -m Typo; quietly commit -m Typo; code draft save
        code draft save --reopen; code submit";
    assert_eq!(printed(&cluster, script), "1\n1\n1\n0\n0\n");
}

#[test]
fn an_undone_take_neither_replaces_nor_reverts_the_version_that_was_taken() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    printed(&cluster, FIXED_BY_A_COLLEAGUE);
    let script = "set -e; quietly draft take d2; quietly undo; code draft save
        quietly submit d2; quietly pull; grep fix a";
    assert_eq!(printed(&cluster, script), "3\nfix\n");
    assert_eq!(commit_count(&cluster), 0);
}

#[test]
fn a_shelved_draft_neither_replaces_nor_reverts_its_later_versions() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    printed(&cluster, FIXED_BY_A_COLLEAGUE);
    let script = "set -e; quietly shelve old; quietly draft take d2; quietly shelve new
        quietly unshelve old; code draft save; quietly shelve old
        quietly unshelve new; quietly submit; quietly pull; quietly unshelve old; grep fix a";
    assert_eq!(printed(&cluster, script), "3\nfix\n");
    assert_eq!(commit_count(&cluster), 0);
}

#[test]
fn going_back_to_an_earlier_save_does_not_revert_the_version_that_has_landed() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let script =
        "set -e; echo new > b; quietly draft save -m Feature; quietly shelve; quietly unshelve
        echo fix >> b; quietly draft save; quietly submit; quietly pull
        quietly undo --to 3; cat b; quietly pull; cat b";
    assert_eq!(printed(&cluster, script), "new\nnew\nfix\n");
    assert_eq!(commit_count(&cluster), 0);
}

#[test]
fn a_draft_is_still_saved_after_a_pull_is_undone() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let script = "set -e; sed -i s/^3$/feature/ a; quietly draft save -m Feature
        elsewhere 'echo 21 >> a'; quietly pull; quietly undo; trunkline status";
    assert!(printed(&cluster, script).contains("saved as d1"));
}

#[test]
fn a_file_that_was_taken_out_of_a_draft_conflicts_in_a_copy_of_the_older_version() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let script = "set -e; echo new > a; echo key > secret; quietly draft save -m Feature
        cd ..; quietly checkout bob; cd bob; quietly draft take d1
        (cd ../work; rm secret; quietly draft save; quietly submit)
        code pull; code land; quietly revert secret; ls";
    assert_eq!(printed(&cluster, script), "3\n3\na\nb\n");
}

#[test]
fn files_outside_a_checkouts_paths_are_not_replaced_unseen() {
    let cluster = Cluster::small();
    cluster.land("Start", &[(".gitignore", ".env"), ("app/main", "1"), ("lib/init", "")]);
    cluster.run("checkout work app").ok();
    let script = "set -e; echo key > app/.env; touch app/x.tmp; echo '*.tmp' >> .gitignore
        trunkline diff --name-only; rm .gitignore app/x.tmp
        mkdir lib; touch lib/init; echo 2 > app/main; quietly commit -m Scratch
        code draft save; quietly pull --abort
        rm -r lib; code land -m 'Remove it'; quietly revert lib/init; quietly land; trunkline ls lib";
    assert_eq!(printed(&cluster, script), ".gitignore\n3\n3\ninit\n");
}

#[test]
fn a_copy_of_a_running_mount_is_refused() {
    if !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster(FILES);
    let script = "mv a moved; cp -a . ../copy; cd ../copy; code land -m Move; cat ../said";
    let said = printed(&cluster, script);
    assert!(said.starts_with("1\n") && said.contains("is a copy of a mount"), "{said}");
}

#[test]
fn a_line_that_is_taken_back_does_not_undo_an_equal_land() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let script = "set -e; sed -i s/^2$/fix/ a; quietly commit -m Borrow
        sed -i 's/fix/2/; s/^15$/mine/' a; quietly commit -m Mine
        elsewhere 'sed -i s/^2$/fix/ a'; code land --pull";
    assert_eq!(printed(&cluster, script), "3\n");
}

#[test]
fn an_unanswered_land_of_an_abandoned_draft_is_not_sent_again() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster(FILES);
    printed(&cluster, "echo bad > b; quietly draft save -m Bad");
    cut_a_land_short(&cluster);
    printed(&cluster, "set -e; quietly draft abandon; quietly pull");
    assert_eq!(cluster.run("cat b").ok(), "b\n");
}

#[test]
fn the_server_does_not_rebase_a_stack_that_would_undo_an_equal_land() {
    for take_back in ["s/fix/2/", "s/fix/2/; s/^15$/mine/"] {
        let cluster = Kind::Plain.in_new_cluster(FILES);
        let script = format!(
            "set -e; sed -i s/^2$/fix/ a; echo 1 > b; quietly commit -m Borrow
            sed -i '{take_back}' a; echo 2 > b; quietly draft save -m Mine
            elsewhere 'sed -i s/^2$/fix/ a'; cd ..; code draft rebase d2"
        );
        assert_eq!(printed(&cluster, &script), "3\n", "{take_back}");
    }
}

/// Kills `land` after it has saved its request, and before the request has left.
fn cut_a_land_short(cluster: &Cluster) {
    for count in 1.. {
        assert!(was_killed(cluster, &killer("fsync,fdatasync", count), "land"));
        if cluster.run_in("work", "status --json").json()["land_unsettled"] == true {
            break;
        }
    }
}

#[test]
fn a_delayed_request_does_not_land_what_was_taken_back_with_any_token() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster(FILES);
    wait_until("the feature level is raised", || {
        cluster.run("cluster status --json").json()["feature_level"].as_u64() > Some(5)
    });
    let other = Person::named(&cluster, "laptop").token;
    for take_back in [
        "rm secret; quietly commit --amend",
        "quietly shelve",
        "quietly undo --to 1",
        "quietly draft abandon",
        &format!("TRUNKLINE_TOKEN={other} quietly drop"),
    ] {
        let script = "set -e; cd ..; quietly checkout work --reuse --method plain; cd work
            echo new > a; echo key > secret; quietly draft save -m Fix";
        printed(&cluster, script);
        cut_a_land_short(&cluster);
        // The copy sends the very same request.
        let script = format!(
            "set -e; cp -a . ../copy; {take_back}; cd ../copy; quietly pull; rm -r ../copy"
        );
        printed(&cluster, &script);
        assert_eq!(cluster.run("ls").ok(), "a\nb\n", "{take_back}");
    }
}

#[test]
fn a_commit_stays_as_it_is_while_its_land_cannot_be_withdrawn() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let reader = cluster.run("token create --name reader --role read --json").json();
    printed(&cluster, "echo key > secret; quietly commit -m Fix");
    cut_a_land_short(&cluster);
    for command in ["shelve", "commit --amend -m Other", "undo --to 1", "pull", "drop"] {
        let script = format!("TRUNKLINE_TOKEN={} code {command}; cat ../said", reader["token"]);
        let said = printed(&cluster, &script);
        assert!(!said.starts_with('0') && said.contains("may still arrive"), "{command}: {said}");
        assert!(printed(&cluster, "trunkline status").contains("Fix (1 file)"), "{command}");
    }
    printed(&cluster, "set -e; quietly shelve; quietly pull");
    assert_eq!(cluster.run("ls").ok(), "a\nb\n");
}

#[test]
fn only_an_authors_amendment_cancels_a_submit_that_was_made_elsewhere() {
    let cluster = Kind::Plain.in_new_cluster(r#"mkdir app; echo "owners = ['olga']" > app/POLICY"#);
    let olga = Person::named(&cluster, "olga");
    let script = format!(
        "set -e; echo 1 | tee app/a > app/secret; quietly draft save -m Fix
        cd ..; quietly submit d1 --wait; export TRUNKLINE_TOKEN={}
        quietly checkout olga; cd olga; quietly draft take d1; quietly drop",
        olga.token
    );
    printed(&cluster, &script);
    let status = cluster.run_in("work", "status --json").json();
    let id = status["commits"][0]["change_id"].as_str().unwrap();
    assert!(!olga.draft(id)["waiting"].is_null());
    // The command does not wait long for a busy cluster, and then says so.
    wait_until("an amendment has cancelled the submit", || {
        let script = "rm -f app/secret; echo 2 >> app/a; quietly commit --amend; cat ../said";
        let said = printed(&cluster, script);
        assert!(said.contains("submit"), "{said}");
        olga.draft(id)["waiting"].is_null()
    });
}

#[test]
fn going_back_to_an_unsent_version_does_not_revert_the_version_that_has_landed() {
    let draft = ("draft save -m Feature", "quietly draft save; quietly submit; quietly pull");
    for (begin, finish) in [draft, ("commit -m Feature", "quietly land")] {
        let cluster = Kind::Plain.in_new_cluster(FILES);
        let script = format!(
            "set -e; sed -i s/^3$/feature/ a; quietly {begin}
            sed -i 's/^10$/more/; s/^14$/debug/' a; quietly commit --amend
            sed -i 's/^18$/fix/; s/debug/14/' a; quietly commit --amend; {finish}
            quietly undo --to 4; quietly revert a; quietly pull; grep '[a-z]' a"
        );
        assert_eq!(printed(&cluster, &script), "feature\nmore\nfix\n", "{begin}");
        assert_eq!(commit_count(&cluster), 0);
    }
}

/// A relay that keeps the bytes of a land from `node`, and hands them over with their connection.
fn relay_that_holds_a_land(node: String) -> (String, mpsc::Receiver<(TcpStream, Vec<u8>)>) {
    let (listener, (hold, held)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let (mut far, hold) = (TcpStream::connect(&node).unwrap(), hold.clone());
            let [mut from, mut to] = [&far, &near].map(|it| it.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut buffer = [0; 1 << 16];
                while let Ok(count @ 1..) = near.read(&mut buffer) {
                    if buffer[..count].windows(7).any(|it| it == b"Delayed") {
                        return hold.send((far, buffer[..count].to_vec())).unwrap();
                    }
                    let _ = far.write_all(&buffer[..count]);
                }
            });
        }
    });
    (url, held)
}

/// Commits a secret, and kills the command that lands it while the network holds its request. Gives the
/// request with its connection.
fn hold_a_land(cluster: &Cluster, version: &Version) -> (TcpStream, Vec<u8>) {
    let node = cluster.node("replica-1").url.replace("http://", "");
    let (url, held) = relay_that_holds_a_land(node);
    let start = format!(
        "cd work; echo new > a; echo key > secret; trunkline commit -m Delayed > /dev/null
        trunkline land --url {url} > /dev/null 2>&1 & echo $!"
    );
    let land = version.shell(cluster, &start);
    let request = held.recv().unwrap();
    printed(cluster, &format!("kill -9 {}; rm secret", land.trim()));
    request
}

/// Amends with the address of a port that refuses connections, and gives the exit code.
fn amend_offline(cluster: &Cluster, version: &Version) -> String {
    let refusing = tokio::net::TcpSocket::new_v4().unwrap();
    refusing.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let offline = refusing.local_addr().unwrap();
    let amend = format!("cd work; trunkline commit --amend --url http://{offline} >&2");
    version.shell(cluster, &format!("{amend} && echo 0 || echo $?"))
}

/// Lets the request arrive, and checks that the secret does not land.
fn assert_is_refused(cluster: &Cluster, mut link: TcpStream, request: &[u8]) {
    let verdicts = || {
        let metrics = String::from_utf8(cluster.get("replica-1", "/metrics").body).unwrap();
        String::from_iter(metrics.lines().filter(|it| it.starts_with("trunkline_lands_total")))
    };
    let before = verdicts();
    link.write_all(request).unwrap();
    wait_until("the land is judged", || verdicts() != before);
    // A regional cache might not show a land yet.
    let replica = cluster.node("replica-1").url;
    assert_eq!(cluster.run(&format!("ls --url {replica}")).ok(), "a\nb\n");
}

#[test]
fn an_amendment_is_refused_offline_and_stops_a_delayed_request_online() {
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let (link, request) = hold_a_land(&cluster, &Version::newest());
    assert_eq!(amend_offline(&cluster, &Version::newest()), "75\n");
    assert!(printed(&cluster, "trunkline status").contains("Delayed (2 files)"));
    printed(&cluster, "quietly commit --amend");
    assert_is_refused(&cluster, link, &request);
}

/// The oldest supported command amends offline, and relies on the replicas to let its request expire.
#[test]
fn the_delayed_request_of_an_older_command_still_expires() {
    let Some(older) = Version::oldest() else { return };
    let cluster = Kind::Plain.in_new_cluster(FILES);
    let (link, request) = hold_a_land(&cluster, &older);
    assert_eq!(amend_offline(&cluster, &older), "0\n");
    assert_is_refused(&cluster, link, &request);
    // This program takes over the land that the older one could not withdraw.
    printed(&cluster, "quietly land");
    assert_eq!(cluster.shell("trunkline ls; trunkline cat a").ok(), "a\nb\nnew\n");
}
