//! Git cannot damage a working copy, or answer for a repository around it. Builds still work there.

use super::{Kind, elsewhere, printed};
use crate::harness::{Cluster, needs};

/// Makes the sandbox a repository with one commit.
const OUTER_REPOSITORY: &str = "git config --global user.name A
    git config --global user.email a@example.com
    git init -q .; git commit -q --allow-empty -m Outer";
const SHELVE: &str = "echo shelved > app/shelved; quietly commit -m Shelved; quietly shelve";

fn inside_a_repository(kind: Kind) -> Cluster {
    let cluster = Cluster::small();
    elsewhere(&cluster, "mkdir app; echo 1 > app/file");
    cluster.shell(&format!("mkdir -p home outer; cd outer; {OUTER_REPOSITORY}")).ok();
    kind.make(&cluster, "outer/work");
    cluster.shell("ln -s outer/work work").ok();
    cluster
}

#[track_caller]
fn expect_that_git_refuses(cluster: &Cluster, folder: &str) {
    let commands = "status, diff, diff --cached, ls-files, rev-parse HEAD, rev-parse --show-toplevel, \
        branch --show-current, log, describe --always, grep 1, add -A, commit -m Git, stash --all, \
        reset --hard, clean -fdx, --work-tree=. clean -fdx, -C .. init, config core.bare false";
    for command in commands.split(", ") {
        let run = cluster.shell(&format!("cd {folder}/app && ! git {command}"));
        assert_eq!(run.code(), 0, "`git {command}` has succeeded: {run}");
    }
}

#[test]
fn git_neither_acts_in_a_working_copy_nor_cleans_it_from_outside() {
    if !needs::programs(&["git"]) {
        return;
    }
    for kind in Kind::all() {
        let cluster = inside_a_repository(kind);
        // No command of Trunkline's has run in the folder yet.
        cluster.shell("echo edited > work/app/file").ok();
        expect_that_git_refuses(&cluster, "work");
        let script = format!(
            "git ls-remote $top/outer HEAD | wc -l; git clone -q $top/outer $top/clone
            {SHELVE}; git -C $top/outer clean -qfdx
            quietly unshelve; quietly land; trunkline ls; trunkline ls app; cat app/file
            cd $top; quietly release outer/work; ls -A outer"
        );
        let shown = printed(&cluster, &script);
        assert_eq!(shown, "1\napp/\nfile\nshelved\nedited\n.git\n", "{kind:?}");
    }
}

#[test]
fn work_beneath_a_stopped_mount_or_overlay_survives_git_clean() {
    if !needs::programs(&["git"]) {
        return;
    }
    for kind in Kind::all().into_iter().filter(|kind| *kind != Kind::Plain) {
        let cluster = inside_a_repository(kind);
        let (stop, resume) = match kind {
            Kind::Mount => ("daemon stop", "mount outer/work"),
            _ => ("daemon stop; umount outer/work", "checkout --resume outer/work"),
        };
        let script = format!(
            "{SHELVE}; echo edited > app/file; cd $top; quietly {stop}
            git -C outer clean -qfdx; quietly {resume}; cd work
            quietly land -m Edited; quietly unshelve; cat app/*"
        );
        assert_eq!(printed(&cluster, &script), "edited\nshelved\n", "{kind:?}");
    }
}

#[test]
fn a_repository_of_the_users_stays_and_cannot_clean_the_state() {
    if !needs::programs(&["git"]) {
        return;
    }
    for kind in Kind::all() {
        let cluster = inside_a_repository(kind);
        let script = format!(
            "rm .git; git init -q; {SHELVE}; git add app; git commit -qm Mine; git clean -qfdx
            quietly unshelve; cat app/*; git log --format=%s"
        );
        assert_eq!(printed(&cluster, &script), "1\nshelved\nMine\n", "{kind:?}");
    }
}

#[test]
fn the_next_command_puts_back_a_guard_that_is_missing_or_was_never_synced() {
    if !needs::programs(&["git"]) {
        return;
    }
    for kind in Kind::all() {
        let cluster = inside_a_repository(kind);
        for damage in
            ["rm -r .git .trunkline/.git", "truncate -s0 .git .trunkline/.git/{HEAD,config}"]
        {
            let shown = printed(&cluster, &format!("{damage}; trunkline status"));
            assert_eq!(shown, "Based on trunk 1.\nNothing to commit.\n");
            expect_that_git_refuses(&cluster, "work");
            cluster
                .shell("cd work; git ls-remote ..; git -C .. clean -qfdx; test -e app/file")
                .ok();
        }
    }
}

#[test]
fn the_guard_moves_with_its_folder_and_keeps_no_later_checkout_out() {
    if !needs::programs(&["git"]) {
        return;
    }
    let cluster = inside_a_repository(Kind::Plain);
    cluster.shell("cd outer; mv work moved; git clean -qfdx; git -C moved ls-remote ..").ok();
    expect_that_git_refuses(&cluster, "outer/moved");
    cluster
        .shell("cd outer/moved; rm -r * .trunkline; trunkline checkout .; test -e app/file")
        .ok();
}

/// Cargo asks Git which files a build script depends on, and fails in a bare repository.
#[test]
fn cargo_builds_a_package_with_a_build_script() {
    let cluster = Kind::Plain.in_new_cluster(
        r#"printf '[package]\nname = "app"\nedition = "2021"\n' > Cargo.toml
        mkdir src; echo 'fn main() {}' | tee build.rs > src/main.rs"#,
    );
    let cargo = std::path::Path::new(env!("CARGO"));
    let mut build = cluster.command(cargo);
    build.env("RUSTC", cargo.with_file_name("rustc")).current_dir(cluster.path("work"));
    cluster.finish(build.args(["check", "--offline", "--target-dir", "../built"])).ok();
}
