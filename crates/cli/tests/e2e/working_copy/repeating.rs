//! What the next command finds after one that was cut short, or that met an open file.

use super::releasing::Paused;
use super::{Kind, kill_daemon, printed};
use crate::harness::needs;

#[test]
fn undo_and_drop_do_not_ask_for_a_second_run_once_they_have_taken_effect() {
    if !(needs::programs(&["strace"]) && needs::fuse()) {
        return;
    }
    for command in ["undo", "drop"] {
        let cluster = Kind::Mount.in_new_cluster("touch a");
        printed(
            &cluster,
            "for name in first second; do touch $name; quietly commit -m $name; done",
        );
        let paused = Paused::at(&cluster, "rename,renameat,renameat2", 1, "work", command).unwrap();
        kill_daemon(&cluster);
        // A node cache that the command had to start would keep `strace` from ending.
        cluster.run("mount work").ok();
        let output = paused.finish();
        assert!(output.status.success(), "{command}: {output:?}");
        let status = cluster.run_in("work", "status --json").json();
        assert_eq!(status["commits"].as_array().unwrap().len(), 1, "{command}");
    }
}

#[test]
fn an_edit_that_a_killed_undo_sets_aside_is_reported_and_comes_back() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("seq 9 > f");
    let conflict = "sed -i s/2/mine/ f; quietly shelve; elsewhere 'sed -i s/2/theirs/ f'
        quietly pull; code unshelve; quietly revert f";
    assert_eq!(printed(&cluster, conflict), "3\n");
    let log = cluster.run_in("work", "op log --json").json();
    let numbers = log["operations"].as_array().unwrap().iter().map(|it| it["number"].as_u64());
    let killed = format!(
        "strace -f -qq -o /dev/null -e trace=renameat2 -e inject=renameat2:signal=KILL \
         trunkline undo --to {} || echo late >> f
         trunkline status --json 2>&1 > /dev/null",
        numbers.flatten().max().unwrap()
    );
    assert!(printed(&cluster, &killed).contains("Your later edit is set aside"));
    assert_eq!(cluster.run_in("work", "status --json").json()["set_aside"][0], "f");
    assert_eq!(printed(&cluster, "quietly revert f; tail -n 1 f"), "late\n");
}

#[test]
fn a_write_through_a_file_that_was_open_during_a_pull_is_kept() {
    for kind in Kind::all() {
        let script = "elsewhere 'echo new | tee touched > idle'; touch touched
            exec 7>> touched 8>> idle; quietly pull 7>&- 8>&-
            echo late >&7; /bin/echo late >&8 2> /dev/null || echo refused; exec 7>&- 8>&-
            quietly status; cat idle touched .trunkline/displaced/2/overwritten/*";
        // A mount replaces an untouched file by itself, and then refuses the write.
        let expected = match kind {
            Kind::Mount => "refused\nnew\nnew\nold\nlate\n",
            _ => "new\nnew\nold\nlate\nold\nlate\n",
        };
        let cluster = kind.in_new_cluster("echo old | tee touched > idle");
        assert_eq!(printed(&cluster, script), expected, "{kind:?}");
    }
}

#[test]
fn a_land_names_the_uncommitted_file_that_it_sets_aside() {
    let cluster = Kind::Plain.in_new_cluster("mkdir app; seq 9 > app/main; echo a > other");
    let script = "set -e; echo b > other; quietly commit -m Other; rm -r app; echo mine > app
        elsewhere 'echo 10 >> app/main'; quietly land; grep -A 1 'set aside' ../said
        rm app/main; quietly resolve app/main; cat app";
    let warning = "Your edits to these files are set aside until you resolve the conflicts:";
    assert_eq!(printed(&cluster, script), format!("{warning}\n  app\nmine\n"));
}
