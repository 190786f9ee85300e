//! Real programs in a mount.

use insta::assert_snapshot;

use super::{Kind, transcript};
use crate::harness::{Cluster, needs};

fn mount_for(programs: &[&str], files: &str) -> Option<Cluster> {
    (needs::fuse() && needs::programs(programs)).then(|| Kind::Mount.in_new_cluster(files))
}

#[test]
fn make_rebuilds_what_an_editor_or_a_pull_has_changed() {
    let files = r#"mkdir src; echo 'int word(); int main() { return word(); }' > src/main.c
        echo 'int word() { return 1; }' > src/word.c; printf '*.o\n/app\n' > .gitignore
        printf 'app: src/main.o src/word.o\n\tcc -o $@ $^\n' > Makefile"#;
    let Some(cluster) = mount_for(&["make", "cc", "vim"], files) else { return };
    assert_snapshot!(transcript(&cluster, "work", r"
        unset MAKEFLAGS MAKELEVEL; make; ./app
        vim -es -u NONE -c 'set nocp writebackup backupcopy=no' -c 's/1/2/' -c wq src/word.c; make; ./app
        trunkline land -m Two; make
        elsewhere 'sed -i s/2/3/ src/word.c'; trunkline pull; make; ./app
        trunkline status
    "), @"
    $ unset MAKEFLAGS MAKELEVEL; make; ./app
    cc    -c -o src/main.o src/main.c
    cc    -c -o src/word.o src/word.c
    cc -o app src/main.o src/word.o
    [exit 1]
    $ vim -es -u NONE -c 'set nocp writebackup backupcopy=no' -c 's/1/2/' -c wq src/word.c; make; ./app
    cc    -c -o src/word.o src/word.c
    cc -o app src/main.o src/word.o
    [exit 2]
    $ trunkline land -m Two; make
    Landed as 2.
    make: 'app' is up to date.
    $ elsewhere 'sed -i s/2/3/ src/word.c'; trunkline pull; make; ./app
    At trunk 3; 1 file changed.
    cc    -c -o src/word.o src/word.c
    cc -o app src/main.o src/word.o
    [exit 3]
    $ trunkline status
    Based on trunk 3.
    Nothing to commit.
    ");
}

#[test]
fn cargo_builds_and_tests() {
    let files = r#"mkdir src; echo /target > .gitignore; echo '#[test] fn adds() { assert_eq!(1 + 1, 2); }' > src/lib.rs
        printf '[package]\nname = "small"\nedition = "2024"\n[workspace]\n' > Cargo.toml"#;
    let Some(cluster) = mount_for(&["cargo"], files) else { return };
    let mut cargo = std::process::Command::new(env!("CARGO"));
    cargo.args(["test", "--offline", "--target-dir", "target"]).current_dir(cluster.path("work"));
    assert!(cluster.finish(&mut cargo).ok().contains("1 passed"));
    let changes = &cluster.run_in("work", "status --json").json()["changes"];
    assert_eq!(*changes, serde_json::json!([{"path": "Cargo.lock", "kind": "added"}]));
}

#[test]
fn tar_rsync_find_and_grep_see_a_plain_folder() {
    let files =
        "mkdir -p tree/wide tree/deep/er; for n in $(seq 3000); do echo $n > tree/wide/$n; done
        echo 'echo ran' > tree/deep/er/run; chmod +x tree/deep/er/run; ln -s deep/er/run tree/link";
    let Some(cluster) = mount_for(&["tar", "rsync"], files) else { return };
    assert_snapshot!(transcript(&cluster, "work", r"
        find tree -type f | wc -l; grep -rl '^2999$' tree; tree/link
        tar cf ../tree.tar tree; mkdir copy; tar xf ../tree.tar -C copy; diff -r tree copy/tree
        rsync -a tree/ ../outside; echo changed > ../outside/wide/7; rm ../outside/wide/8
        rsync -a --delete ../outside/ tree; diff -r tree ../outside; rm -r copy; trunkline status
        exec 3<> tree/wide/9; rm -r tree/wide; cat <&3; echo more >&3; cat /dev/fd/3; ls tree
    "), @"
    $ find tree -type f | wc -l; grep -rl '^2999$' tree; tree/link
    3001
    tree/wide/2999
    ran
    $ tar cf ../tree.tar tree; mkdir copy; tar xf ../tree.tar -C copy; diff -r tree copy/tree
    $ rsync -a tree/ ../outside; echo changed > ../outside/wide/7; rm ../outside/wide/8
    $ rsync -a --delete ../outside/ tree; diff -r tree ../outside; rm -r copy; trunkline status
    Based on trunk 1.
    Not committed:
      modified tree/wide/7
      deleted  tree/wide/8
    $ exec 3<> tree/wide/9; rm -r tree/wide; cat <&3; echo more >&3; cat /dev/fd/3; ls tree
    9
    9
    more
    deep
    link
    ");
}

#[test]
fn the_file_system_exerciser_passes() {
    let Some(cluster) = mount_for(&["fsx"], "seq 1000 > landed") else { return };
    let operations = "close_open read write mapread mapwrite invalidate truncate posix_fallocate punch_hole sendfile copy_file_range";
    let weights: String = operations.split(' ').map(|name| format!("{name} = 10\n")).collect();
    cluster.write(
        "fsx.toml",
        format!("flen = 2000000\n[weights]\nfsync = 1\nfdatasync = 1\n{weights}"),
    );
    for (seed, file) in [(1, "landed"), (2, "new")] {
        let report = cluster.shell(&format!("fsx -f fsx.toml -N 5000 -S {seed} work/{file}")).ok();
        assert!(report.contains("A-OK"), "{report}");
    }
    cluster.shell("cd work; trunkline land -m Exercised; trunkline cat landed | cmp - landed").ok();
}
