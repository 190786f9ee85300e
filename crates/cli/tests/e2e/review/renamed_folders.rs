//! The server judges paths, so a new file under a renamed folder's old name is no conflict.

use crate::harness::Cluster;

#[test]
fn a_new_file_in_a_renamed_folder_lands_by_every_way_unless_the_folder_must_be_unchanged() {
    let (rename, add) = ("mv old new", "echo c > old/c");
    let ways = [
        "trunkline land -m Ours",
        "trunkline draft save -m Ours; trunkline submit",
        "trunkline draft save -m Ours; cd ..; trunkline draft rebase d1; trunkline submit d2",
    ];
    for (ours, theirs) in [(rename, add), (add, rename)] {
        for way in ways {
            let cluster = Cluster::small();
            cluster.land("Start", &[("old/a", "one\n"), ("old/b", "two\n")]);
            let checkouts =
                "for it in ours theirs guarded; do trunkline checkout $it --method plain; done";
            cluster
                .shell(&format!(
                    "set -e; {checkouts}; cd theirs; {theirs}; trunkline land -m Theirs"
                ))
                .ok();
            let guarded = format!("cd guarded; {ours}; trunkline land -m Ours --unchanged old");
            assert_eq!(cluster.shell(&guarded).code(), 3);
            cluster.shell(&format!("set -e; cd ours; {ours}; {way}")).ok();
            let listed = ["old", "new"].map(|it| cluster.run(&format!("ls --at 3 {it}")).stdout());
            assert_eq!(listed, ["c\n", "a\nb\n"], "{ours} by {way}");
        }
    }
}
