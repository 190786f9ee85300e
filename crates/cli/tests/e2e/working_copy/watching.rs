//! What an editor or a file watcher hears of a pull in a mount.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

use super::{Kind, elsewhere};
use crate::harness::{Cluster, needs, wait_until};

struct Watcher {
    inotify: OwnedFd,
    paths: HashMap<i32, &'static str>,
    heard: Vec<(String, ReadFlags)>,
}

impl Watcher {
    fn of(cluster: &Cluster, paths: &[&'static str]) -> Self {
        let inotify = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
        let watch = |path: &&'static str| {
            (
                inotify::add_watch(&inotify, cluster.path(path), WatchFlags::ALL_EVENTS).unwrap(),
                *path,
            )
        };
        Watcher { paths: paths.iter().map(watch).collect(), inotify, heard: Vec::new() }
    }

    fn has_heard(&mut self, path: &str, wanted: ReadFlags) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        while let Ok(event) = reader.next() {
            let name = event.file_name().map(|name| format!("/{}", name.to_string_lossy()));
            self.heard.push((
                format!("{}{}", self.paths[&event.wd()], name.unwrap_or_default()),
                event.events(),
            ));
        }
        self.heard.iter().any(|(heard, flags)| heard == path && flags.contains(wanted))
    }
}

#[test]
fn a_pull_in_a_mount_raises_inotify_events_and_changes_nothing_more() {
    if !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster(
        "mkdir -p src/gone src/deep; cd src; echo 1 | tee read unread deleted kind same gone/a > deep/a; ln -s read link
         echo 1 | tee read.sh > unread.sh; chmod +x *.sh",
    );
    assert_eq!(cluster.read("work/src/read"), "1\n");
    assert_eq!(cluster.read("work/src/read.sh"), "1\n");
    let mut watcher = Watcher::of(&cluster, &["work/src", "work/src/read", "work/src/gone"]);
    elsewhere(
        &cluster,
        "cd src; echo 2 | tee read unread new > deep/a; rm -r deleted gone kind
         mkdir kind folder; touch kind/a folder/a; ln -sf new link; ln -s new new-link
         echo 2 | tee read.sh unread.sh > new.sh; chmod +x new.sh",
    );
    cluster.run_in("work", "pull").ok();

    let (folder, written) = (ReadFlags::ISDIR, [ReadFlags::MODIFY, ReadFlags::CLOSE_WRITE]);
    let expected = [
        ("new", ReadFlags::CREATE),
        ("new-link", ReadFlags::CREATE),
        ("folder", ReadFlags::CREATE | folder),
        ("link", ReadFlags::MODIFY),
        ("read", ReadFlags::DELETE_SELF),
        ("deleted", ReadFlags::DELETE),
        ("gone", ReadFlags::DELETE | folder),
        ("gone", ReadFlags::DELETE_SELF),
        ("kind", ReadFlags::CREATE | folder),
    ];
    let writes = ["read", "unread", "new", "read.sh", "unread.sh", "new.sh"]
        .into_iter()
        .flat_map(|name| written.map(|flag| (name, flag)));
    for (name, flags) in expected.into_iter().chain(writes) {
        wait_until(&format!("{name} has had {flags:?}"), || {
            watcher.has_heard(&format!("work/src/{name}"), flags)
        });
    }
    for unchanged in ["work/src/same", "work/src/deep"] {
        assert!(
            ![ReadFlags::MODIFY, ReadFlags::CREATE]
                .into_iter()
                .any(|it| watcher.has_heard(unchanged, it))
        );
    }

    let shown = cluster.shell("cd work; trunkline status; cd src; ls; cat read unread new link; test ! -e deleted -a ! -e gone");
    let expected = "Based on trunk 2. Nothing to commit. deep folder kind link new new-link new.sh read read.sh same unread unread.sh 2 2 2 2 ";
    assert_eq!(shown.ok().replace('\n', " "), expected);
    // The events have copied nothing into the folder beneath the mount.
    assert_eq!(cluster.shell("trunkline daemon stop > /dev/null; ls -A work").ok(), ".trunkline\n");
}

#[test]
fn a_pull_in_a_mount_raises_an_event_for_each_file_in_a_deleted_folder() {
    if !(needs::fuse() && needs::root()) {
        return;
    }
    // A remount makes the kernel drop its cached names, and keep the watched inodes.
    for dropping in [":", "mount -i -o remount work"] {
        let cluster = Kind::Mount.in_new_cluster("mkdir -p a/b; touch kept a/{read,unread,b/c}");
        cluster.read("work/a/read");
        let mut watcher = Watcher::of(&cluster, &["work", "work/a", "work/a/b"]);
        cluster.shell(dropping).ok();
        elsewhere(&cluster, "rm -r a");
        cluster.run_in("work", "pull").ok();
        let deleted = ["a/read", "a/unread", "a/b/c", "a/b", "a"];
        let expected = deleted.map(|name| (name, ReadFlags::DELETE));
        let ended = ["a/b", "a"].map(|name| (name, ReadFlags::DELETE_SELF));
        for (name, flags) in expected.into_iter().chain(ended) {
            wait_until(&format!("{name} has had {flags:?} after {dropping}"), || {
                watcher.has_heard(&format!("work/{name}"), flags)
            });
        }
        assert_eq!(cluster.shell("cd work; find * -type f; test ! -e a").ok(), "kept\n");
    }
}

#[test]
fn a_pull_in_a_mount_raises_an_event_for_a_deleted_file_that_a_program_keeps_looking_for() {
    if !needs::fuse() {
        return;
    }
    let cluster = Kind::Mount.in_new_cluster("touch kept {1..300}");
    let names = Vec::from_iter((1..=300).map(|number| format!("work/{number}")));
    let mut watcher = Watcher::of(&cluster, &["work"]);
    elsewhere(&cluster, "rm {1..300}");
    let mut pull = cluster.trunkline("pull").current_dir(cluster.path("work")).spawn().unwrap();
    while pull.try_wait().unwrap().is_none() {
        names.iter().for_each(|name| drop(cluster.path(name).metadata()));
    }
    for name in names {
        wait_until(&format!("{name} has been deleted"), || {
            watcher.has_heard(&name, ReadFlags::DELETE)
        });
    }
}
