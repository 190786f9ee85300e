//! Callers of the shared socket that do not behave as the `trunkline` command does.

use std::fs::{self, File, Permissions};
use std::io::{IoSlice, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, chown, symlink};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, StatVfsMountFlags};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};
use rustix::net::sockopt::set_socket_linger;
use rustix::net::{
    AddressFamily, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
    sendmsg,
};
use rustix::process::{Gid, Pid, Signal, Uid};
use trunkline_checkout::Method;
use trunkline_daemon::calls::{
    Access, AttachOverlay, BeginCheckout, DetachOverlay, FetchLayers, GetCluster, GetHead,
    GetManifest, OpenTunnel, Prefetch, ReadFiles, ReadRange, SendContents,
};
use trunkline_daemon::{Address, Connection, Failure};
use trunkline_model::{FileEntry, Selection, Seq};
use trunkline_protocol::{ErrorCode, Freshness};

use super::machine::{Machine, User};
use crate::harness::{Cluster, Running, hide_mounts_from_other_tests, needs, numbered, wait_until};

/// Runs `work` on a thread that has become the user, with no capabilities.
fn as_user<T: Send>(user: User, work: impl FnOnce() -> T + Send) -> T {
    let (uid, gid) = (Uid::from_raw(user.0), Gid::from_raw(user.0));
    let become_and_work = || {
        rustix::thread::set_thread_groups(&[]).unwrap();
        rustix::thread::set_thread_res_gid(gid, gid, gid).unwrap();
        rustix::thread::set_thread_res_uid(uid, uid, uid).unwrap();
        work()
    };
    std::thread::scope(|scope| scope.spawn(become_and_work).join().unwrap())
}

fn connect(machine: &Machine, user: User, token: &str) -> Connection {
    let address = Address::Shared(machine.socket());
    let mut connection = as_user(user, || Connection::existing(&address).unwrap().unwrap());
    connection.call(&GetCluster {}, &[]).unwrap();
    let token = token.to_owned();
    connection.with_access(Some(Access {
        token,
        urls: vec![],
        ca_file: None,
        cache_bytes: None,
        login_file: None,
    }))
}

fn begin(method: Method) -> BeginCheckout {
    BeginCheckout {
        at: Some(Seq(1)),
        selection: Selection::everything(),
        method,
        resources: None,
        draft: None,
        umask: None,
        modified: None,
    }
}

fn code<T>(outcome: Result<T, Failure>) -> Option<ErrorCode> {
    match outcome.err()? {
        Failure::Trunk(error) => Some(error.code),
        other => panic!("{other}"),
    }
}

/// Asks for an overlay on `root`, and claims that the caller is root inside a container.
fn attach(machine: &Machine, user: User, root: &Path) -> Result<(), Failure> {
    let mut connection = connect(machine, user, &machine.token);
    connection.call(&begin(Method::Overlay), &[])?;
    connection.call(&FetchLayers {}, &[])?;
    let call = AttachOverlay { is_volatile: true, inner_uid: 0, inner_gid: 0 };
    connection.call(&call, &[File::open(root).unwrap().as_fd()]).map(drop)
}

fn make_layers(user: User, root: &Path) {
    let make = |name| fs::create_dir_all(root.join(".trunkline/layers").join(name)).unwrap();
    as_user(user, || ["upper", "work"].map(make));
}

fn is_mounted(root: &Path) -> bool {
    root.join(numbered(0).0).exists()
}

fn a_cached_file(machine: &Machine) -> FileEntry {
    let mut connection = connect(machine, User::ALICE, &machine.token);
    let call = GetManifest {
        at_draft: None,
        since_draft: None,
        at: Seq(1),
        since: Seq::ZERO,
        selection: Selection::everything(),
    };
    let file = connection.call(&call, &[]).unwrap().decode().unwrap().items[5].file.unwrap();
    connection.call(&ReadFiles { files: vec![file] }, &[]).unwrap();
    file
}

/// All jobs share the node cache's connections, on which a node checks forged tokens slowly.
#[test]
fn one_job_has_only_a_few_unknown_tokens_before_the_cluster_at_a_time() {
    let Some(machine) = Machine::start() else { return };
    let cluster = &machine.cluster;
    let forged = |number| format!("{}{number:03}A", &machine.token[..machine.token.len() - 4]);
    let connections = Vec::from_iter((0..100).map(|it| connect(&machine, User::BOB, &forged(it))));
    // Each token now waits for an answer, and keeps its place.
    for node in [cluster.names("cache"), cluster.names("replica")].concat() {
        cluster.stop(&node, Signal::KILL);
    }
    let head = &GetHead { base: Seq::ZERO, freshness: Freshness::Known };
    let refusals = std::thread::scope(|scope| {
        let ask = |mut it: Connection| scope.spawn(move || it.call(head, &[]).err().unwrap());
        let calls = Vec::from_iter(connections.into_iter().map(ask));
        Vec::from_iter(calls.into_iter().map(|call| call.join().unwrap().to_string()))
    });
    assert!(refusals.iter().any(|it| it.contains("checks of new tokens")), "{}", refusals[0]);
}

#[test]
fn cached_contents_need_a_token_that_the_cluster_accepts_now() {
    let Some(machine) = Machine::start() else { return };
    let file = a_cached_file(&machine);
    let urls = connect(&machine, User::BOB, "").call(&GetCluster {}, &[]).unwrap().urls;
    let everything = |token: &str| {
        let mut connection = connect(&machine, User::BOB, token);
        [
            code(connection.call(&ReadRange { file, offset: 0, length: 9 }, &[])),
            code(connection.call(&ReadFiles { files: vec![file] }, &[])),
            code(connection.call(&Prefetch { files: vec![file] }, &[])),
            code(connection.call(&begin(Method::Plain), &[])),
            code(connection.call(&OpenTunnel { url: urls[0].clone() }, &[])),
        ]
    };
    assert_eq!(everything(&machine.token), [None; 5]);
    let mut forged = machine.token.clone().into_bytes();
    let at = forged.len() - 10;
    forged[at] = if forged[at] == b'A' { b'B' } else { b'A' };
    let foreign = Cluster::small().manifest().token;
    for token in ["", "nonsense", str::from_utf8(&forged).unwrap(), &foreign] {
        let refused = [Some(ErrorCode::Unauthenticated), Some(ErrorCode::WrongTrunk)];
        assert!(everything(token).iter().all(|code| refused.contains(code)), "{token}");
    }

    // These two began while the token was good.
    let [mut plain, mut overlay] = [Method::Plain, Method::Overlay].map(|method| {
        let mut connection = connect(&machine, User::BOB, &machine.token);
        connection.call(&begin(method), &[]).map(|_| connection).unwrap()
    });
    overlay.call(&FetchLayers {}, &[]).unwrap();
    machine.cluster.run("token revoke ci").ok();
    assert_eq!(everything(&machine.token), [Some(ErrorCode::Unauthenticated); 5]);
    assert_eq!(code(plain.call(&SendContents {}, &[])), Some(ErrorCode::Unauthenticated));
    let root = machine.folder_of(User::BOB);
    make_layers(User::BOB, &root);
    let call = AttachOverlay { is_volatile: true, inner_uid: 0, inner_gid: 0 };
    let refusal = overlay.call(&call, &[File::open(&root).unwrap().as_fd()]);
    assert_eq!(code(refusal), Some(ErrorCode::Unauthenticated));
}

#[test]
fn a_read_that_waited_for_quota_gives_no_bytes_once_its_token_is_refused() {
    let Some(machine) = Machine::start() else { return };
    let file = a_cached_file(&machine);
    // Each header announces a request of 7 MiB that never comes. Together they hold most of Bob's memory.
    let socket = machine.socket();
    let hold = || {
        let mut stream = UnixStream::connect(&socket).unwrap();
        stream.write_all(b"\x05\0\x05\0\0\0\x70\0").map(|()| stream).unwrap()
    };
    let held = as_user(User::BOB, || [(); 4].map(|()| hold()));
    let read = |mut connection: Connection| {
        code(connection.call(&ReadFiles { files: vec![file; 256] }, &[]))
    };
    let bob = || connect(&machine, User::BOB, &machine.token);
    wait_until("Bob's reads wait for quota", || read(bob()) == Some(ErrorCode::Overloaded));

    std::thread::scope(|scope| {
        let connection = bob();
        let waiting = scope.spawn(|| read(connection));
        machine.cluster.run("token revoke ci").ok();
        let alice = || connect(&machine, User::ALICE, &machine.token);
        wait_until("the token is refused", || read(alice()) == Some(ErrorCode::Unauthenticated));
        drop(held);
        assert!(waiting.join().unwrap().is_some(), "a revoked token read cached contents");
    });
}

#[test]
fn a_tunnel_leads_only_to_the_daemons_own_cluster() {
    let Some(machine) = Machine::start() else { return };
    let secret = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", secret.local_addr().unwrap());
    let access = Access {
        login_file: None,
        token: machine.token.clone(),
        urls: vec![url.clone()],
        ca_file: None,
        cache_bytes: None,
    };
    let mut connection = connect(&machine, User::BOB, "").with_access(Some(access));
    connection.call(&begin(Method::Plain), &[]).unwrap();
    assert_eq!(code(connection.call(&OpenTunnel { url }, &[])), Some(ErrorCode::Unavailable));
    secret.set_nonblocking(true).unwrap();
    assert!(secret.accept().is_err());
}

#[test]
fn an_overlay_goes_only_on_the_callers_own_folder_and_layers() {
    let Some(machine) = Machine::start() else { return };
    let refuses = |root: &Path| {
        matches!(attach(&machine, User::BOB, root), Err(Failure::NoOverlay(_))) && !is_mounted(root)
    };
    let alices = machine.folder_of(User::ALICE);
    make_layers(User::ALICE, &alices);
    assert!(refuses(&alices));

    // Like `/tmp`: anyone may prepare layers in it.
    let public = machine.folder_of(User(0));
    fs::set_permissions(&public, Permissions::from_mode(0o1777)).unwrap();
    make_layers(User::BOB, &public);
    assert!(refuses(&public));

    let bobs = machine.folder_of(User::BOB);
    make_layers(User::BOB, &bobs);
    let (upper, elsewhere) = (bobs.join(".trunkline/layers/upper"), machine.folder_of(User::BOB));
    chown(&upper, Some(0), Some(0)).unwrap();
    assert!(refuses(&bobs));
    fs::remove_dir(&upper).unwrap();
    symlink(&elsewhere, &upper).unwrap();
    assert!(refuses(&bobs));

    // Through the daemon's mapping of ids, every other owner shows as this user.
    let nobody = User(65534);
    let nobodys = machine.folder_of(nobody);
    make_layers(nobody, &nobodys);
    chown(nobodys.join(".trunkline/layers/upper"), Some(0), Some(0)).unwrap();
    assert!(attach(&machine, nobody, &nobodys).is_err() && !is_mounted(&nobodys));

    // Nor can a caller unmount another's overlay, or a bind mount that somebody made of its own.
    attach(&machine, User::ALICE, &alices).unwrap();
    machine
        .cluster
        .shell(&format!("mount --bind {} {}", alices.display(), elsewhere.display()))
        .ok();
    for (user, root, stays) in
        [(User::BOB, &alices, true), (User::ALICE, &elsewhere, true), (User::ALICE, &alices, false)]
    {
        let opened = File::open(root).unwrap();
        connect(&machine, user, "")
            .call(&DetachOverlay { resources: None }, &[opened.as_fd()])
            .unwrap();
        assert_eq!(is_mounted(root), stays);
    }
}

/// Overlayfs copies files up, and empties its work folder, with the mounter's rights alone.
#[test]
fn an_overlay_changes_nothing_in_other_users_folders_within_its_layers() {
    let Some(machine) = Machine::start() else { return };
    let root = machine.folder_of(User::BOB);
    make_layers(User::BOB, &root);
    let (file, layers) = (numbered(0).0, root.join(".trunkline/layers"));
    let folder_of_root = layers.join("upper").join(&file).parent().unwrap().to_owned();
    fs::create_dir_all(&folder_of_root).unwrap();
    let file_of_root = layers.join("work/work/kept/file");
    fs::create_dir_all(file_of_root.parent().unwrap()).unwrap();
    fs::write(&file_of_root, "").unwrap();
    let [folder_of_root, file_of_root] =
        [folder_of_root, file_of_root].map(|it| File::open(it).unwrap());
    let _ = attach(&machine, User::BOB, &root);
    assert_eq!(std::os::unix::fs::MetadataExt::nlink(&file_of_root.metadata().unwrap()), 1);

    machine
        .cluster
        .shell(&format!(
            "umount {0} || true; rm -r {1}/work/work",
            root.display(),
            layers.display()
        ))
        .ok();
    attach(&machine, User::BOB, &root).unwrap();
    as_user(User::BOB, || {
        assert_eq!(fs::read_to_string(root.join(&file)).unwrap(), numbered(0).1);
        assert!(fs::write(root.join(&file), "planted").is_err());
        fs::write(root.join("own"), "").unwrap();
    });
    let entries = rustix::fs::Dir::read_from(&folder_of_root).unwrap();
    assert_eq!(entries.count(), 2, "more than `.` and `..`");
}

#[test]
fn one_user_cannot_use_up_or_stop_the_daemon() {
    let Some(machine) = Machine::start() else { return };
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    let all = rustix::process::Rlimit { current: limit, maximum: limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, all).unwrap();

    let file = a_cached_file(&machine);
    let mut connection = connect(&machine, User::BOB, &machine.token);
    for size in [0, 1 << 40, u64::MAX] {
        let file = FileEntry { size, ..file };
        let _ = connection.call(&Prefetch { files: vec![file; 1000] }, &[]);
        let _ = connection.call(&ReadFiles { files: vec![file; 1000] }, &[]);
        let _ = connection.call(&ReadRange { file, offset: u64::MAX - 1, length: u64::MAX }, &[]);
        let _ = connection.call(&ReadRange { file, offset: 0, length: u64::MAX }, &[]);
    }
    let headers: [&[u8]; 4] =
        [b"\0\0\0\0stop", b"\x05\0\x05\0\xff\xff\xff\x3f", b"\x05\0\x05\0\0\0\x70\0", b"\x05"];
    let socket = machine.socket();
    let open = |header: &&[u8]| {
        let mut stream = UnixStream::connect(&socket).unwrap();
        let _ = stream.write_all(header);
        stream
    };
    let mut held: Vec<_> =
        as_user(User::BOB, || headers.iter().cycle().take(3000).map(open).collect());
    // The daemon hangs up on some of those, so these fill whatever share is left.
    held.extend(as_user(User::BOB, || [&headers[3]; 1100].map(open)));
    wait_until("the user is refused", || {
        let address = Address::Shared(socket.clone());
        let mut connection =
            as_user(User::BOB, || Connection::existing(&address).unwrap().unwrap());
        let refusal = connection.call(&GetCluster {}, &[]).err();
        held.push(as_user(User::BOB, || open(&headers[3])));
        refusal.is_some_and(|it| it.to_string().contains("no more connections"))
    });

    let job =
        machine.start_job(User::ALICE, "trunkline checkout src --method overlay; trunkline head");
    assert_eq!(job.finish(), "Checked out 300 files of trunk 1 into src.\n1\n");
}

#[test]
fn a_quota_that_other_checkouts_hold_does_not_change_the_method() {
    let Some(mut machine) = Machine::start() else { return };
    // The files take 3 MB, and a container may hold half of the cache's disk, which is 4 MiB.
    let script = "trunkline checkout big --method plain --cache-dir private; cd big; \
                  head -c 3000000 /dev/zero > big; trunkline commit -m Big; trunkline land";
    machine.cluster.shell(script).ok();
    machine.kill_daemon();
    machine
        .cluster
        .shell(r#"mount -t tmpfs -o size=8m,mode=700 small "$TRUNKLINE_CACHE_DIR""#)
        .ok();
    machine.start_daemon();

    let call = BeginCheckout { at: Some(Seq(2)), ..begin(Method::Volatile) };
    let [mut first, mut second] = [(); 2].map(|()| connect(&machine, User::BOB, &machine.token));
    assert!(first.call(&call, &[]).unwrap().is_overlay);
    assert_eq!(code(second.call(&call, &[])), Some(ErrorCode::Overloaded));
    drop(first);
    assert!(second.call(&call, &[]).unwrap().is_overlay);
}

#[test]
fn an_overlay_lifts_no_restriction_of_its_folder_and_stays_in_the_callers_namespace() {
    let Some(machine) = Machine::start() else { return };
    let with_options = |options: &str| {
        let root = machine.folder_of(User::BOB);
        make_layers(User::BOB, &root);
        let bind = format!("mount --bind -o {options} {0} {0}", root.display());
        machine.cluster.shell(&bind).ok();
        (attach(&machine, User::BOB, &root), root)
    };
    let (refusal, read_only) = with_options("ro");
    assert!(refusal.is_err() && !is_mounted(&read_only));
    let (attached, no_programs) = with_options("noexec");
    attached.unwrap();
    let flags = rustix::fs::statvfs(&no_programs).unwrap().f_flag;
    assert!(flags.contains(
        StatVfsMountFlags::NOEXEC | StatVfsMountFlags::NOSUID | StatVfsMountFlags::NODEV
    ));

    // Bob's own folder, but as another of his processes sees it.
    let root = machine.folder_of(User::BOB);
    make_layers(User::BOB, &root);
    let other = Running::start(machine.cluster.command("unshare").args([
        "-m",
        "sh",
        "-c",
        "echo; exec sleep 600",
    ]));
    other.next_line();
    let elsewhere = format!("/proc/{}/root{}", other.child.id(), root.display());
    assert!(attach(&machine, User::BOB, elsewhere.as_ref()).is_err());
    assert!(!is_mounted(elsewhere.as_ref()) && !is_mounted(&root));
}

/// Closing the last descriptor of this socket blocks until its peer reads, which it never does.
fn lingering_socket(deaf: &TcpListener) -> TcpStream {
    let mut lingering = TcpStream::connect(deaf.local_addr().unwrap()).unwrap();
    lingering.set_nonblocking(true).unwrap();
    while lingering.write(&[0; 1 << 16]).is_ok() {}
    set_socket_linger(&lingering, Some(Duration::from_secs(600))).unwrap();
    lingering
}

/// Sends them with the first byte of a call that is never completed.
fn send_descriptors(connection: &UnixStream, descriptors: &[BorrowedFd]) {
    let mut space = [std::mem::MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    wait_until("the daemon takes descriptors", || {
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        assert!(ancillary.push(SendAncillaryMessage::ScmRights(descriptors)));
        sendmsg(connection, &[IoSlice::new(b"\x05")], &mut ancillary, SendFlags::empty()).is_ok()
    });
}

#[test]
fn descriptors_that_block_whoever_closes_them_hold_up_no_other_job() {
    let Some(machine) = Machine::start() else { return };
    let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
    // More than the daemon's runtime has threads.
    for _ in 0..20 {
        let lingering = lingering_socket(&deaf);
        // The daemon keeps a descriptor until its call is complete or the caller hangs up.
        let socket = machine.socket();
        let raw = as_user(User::BOB, || UnixStream::connect(&socket).unwrap());
        send_descriptors(&raw, &[lingering.as_fd()]);
        drop(lingering);
    }
    let job =
        machine.start_job(User::ALICE, "trunkline checkout src --method overlay; trunkline head");
    assert_eq!(job.finish(), "Checked out 300 files of trunk 1 into src.\n1\n");
}

/// The daemon takes the process for the caller. It is killed when it is dropped.
fn connect_from_a_process(machine: &Machine) -> (Running, UnixStream) {
    let connect_and_stay = "connect STDIN, pack_sockaddr_un shift or die; $| = 1; say ''; sleep";
    let unconnected = rustix::net::socket_with(
        AddressFamily::UNIX,
        SocketType::STREAM,
        SocketFlags::CLOEXEC,
        None,
    );
    let connection = UnixStream::from(unconnected.unwrap());
    let job = Running::start(
        std::process::Command::new("perl")
            .args(["-MSocket", "-E", connect_and_stay])
            .arg(machine.socket())
            .uid(User::BOB.0)
            .stdin(OwnedFd::from(connection.try_clone().unwrap())),
    );
    job.next_line();
    (job, connection)
}

/// A job can give the daemon the very descriptors whose closing would end the connection.
#[test]
fn a_connection_ends_with_its_job_whatever_descriptors_the_daemon_was_given() {
    let Some(machine) = Machine::start() else { return };
    let attacks = [false, true].map(|is_lingering| {
        let (_job, mut connection) = connect_from_a_process(&machine);
        // The daemon closes this after the others.
        let (closed, last) = UnixStream::pair().unwrap();
        if is_lingering {
            let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
            let lingering = lingering_socket(&deaf);
            send_descriptors(&connection, &[lingering.as_fd(), deaf.as_fd(), last.as_fd()]);
        } else {
            // The replies to these calls of `GetStatus` fill the socket, so the daemon's write blocks.
            connection.write_all(&b"\x05\0\x05\0\x03\0\0\0\x81\x01\x80".repeat(5000)).unwrap();
            send_descriptors(&connection, &[connection.as_fd(), last.as_fd()]);
        }
        closed.set_nonblocking(true).unwrap();
        closed
    });
    for mut closed in attacks {
        wait_until("the daemon has let go", || closed.read(&mut [0]).is_ok());
    }
}

/// Mounts a FUSE file system on the file `place`, and answers until the file has been opened. Closing
/// any descriptor of the file then blocks until the device, which is returned first, is closed.
fn unanswered_fuse_file(place: &Path) -> (File, File) {
    const INIT: u8 = 26;
    const OPEN: u8 = 14;
    let mut device = File::options().read(true).write(true).open("/dev/fuse").unwrap();
    let options = format!("fd={},rootmode=100644,user_id=0,group_id=0", device.as_raw_fd());
    fs::write(place, "").unwrap();
    let options = std::ffi::CString::new(options).unwrap();
    rustix::mount::mount("stalled", place, "fuse", MountFlags::empty(), &*options).unwrap();
    let server = std::thread::spawn(move || {
        let mut request = vec![0; 1 << 20];
        for (opcode, reply) in [(INIT, [7u32, 22, 0, 0, 0, 4096].as_slice()), (OPEN, &[0; 4])] {
            assert!(device.read(&mut request).unwrap() > 16 && request[4] == opcode);
            let mut message = (16 + 4 * reply.len() as u64).to_le_bytes().to_vec();
            message.extend(&request[8..16]);
            message.extend(reply.iter().flat_map(|word| word.to_le_bytes()));
            device.write_all(&message).unwrap();
        }
        device
    });
    let file = File::open(place).unwrap();
    (server.join().unwrap(), file)
}

/// Aborts a FUSE file system when dropped, so that a failing test leaves no unkillable process.
struct AbortOnDrop(std::path::PathBuf);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(&self.0, UnmountFlags::FORCE | UnmountFlags::DETACH);
    }
}

/// The kernel ends a FUSE file system when its device is closed, but the job gives that away too.
#[test]
fn a_connection_ends_with_its_job_although_the_jobs_fuse_server_never_answers() {
    let Some(machine) = needs::fuse().then(Machine::start).flatten() else { return };
    for is_device_queued in [false, true] {
        let (job, mut connection) = connect_from_a_process(&machine);
        let place = AbortOnDrop(machine.folder_of(User::BOB).join("file"));
        // No process may be started while the file is open, since it would have to close the file.
        let (device, file) = unanswered_fuse_file(&place.0);
        let (mut closed, last) = UnixStream::pair().unwrap();
        if is_device_queued {
            // The daemon refuses this version, and closes the file without reading on.
            send_descriptors(&connection, &[file.as_fd()]);
            connection.write_all(&[0; 7]).unwrap();
            send_descriptors(&connection, &[device.as_fd(), last.as_fd()]);
        } else {
            send_descriptors(&connection, &[file.as_fd(), device.as_fd(), last.as_fd()]);
        }
        drop((job, connection, device, last));
        let closing = std::thread::spawn(move || drop(file));
        closed.set_nonblocking(true).unwrap();
        wait_until("the daemon has let go", || {
            closed.read(&mut [0]).is_ok() && closing.is_finished()
        });
    }
}

#[test]
fn a_job_cannot_have_a_mount_removed_that_covers_its_overlay() {
    let Some(machine) = Machine::start() else { return };
    let root = machine.folder_of(User::BOB);
    make_layers(User::BOB, &root);
    attach(&machine, User::BOB, &root).unwrap();
    let (overlay, place) = (File::open(&root).unwrap(), root.display());
    let detach = || {
        connect(&machine, User::BOB, "")
            .call(&DetachOverlay { resources: None }, &[overlay.as_fd()])
    };
    machine.cluster.shell(&format!("mount -t tmpfs roots {place}; touch {place}/own")).ok();
    assert!(detach().is_err() && root.join("own").exists());

    // A mount further inside goes with the overlay.
    let inside = root.join(numbered(0).0).parent().unwrap().display().to_string();
    machine.cluster.shell(&format!("umount {place}; mount -t tmpfs roots {inside}")).ok();
    detach().unwrap();
    assert!(root.join(".trunkline/layers").exists());
}

#[test]
fn a_process_that_has_ended_does_not_count_as_a_container_of_its_own() {
    let Some(machine) = Machine::start() else { return };
    // The daemon cannot accept the connection until the process that made it has ended.
    machine.signal_daemon("STOP");
    let (job, mut connection) = connect_from_a_process(&machine);
    drop(job);
    // A call for the status.
    connection.write_all(b"\x05\0\x05\0\x04\0\0\0\x82\x01\xf6\x80").unwrap();
    machine.signal_daemon("CONT");
    assert_eq!(connection.read(&mut [0]).unwrap_or(0), 0);
}

#[test]
fn files_that_lie_in_too_many_segments_for_a_jobs_share_are_written_plain() {
    let Some(mut machine) = Machine::start() else { return };
    machine.kill_daemon();
    // A container may pin 128 segments, and the cache keeps 256. An overlay of a tree needs none.
    machine.cluster.set_variable("TRUNKLINE_CACHE_MEMORY_BYTES", 0);
    machine.start_daemon_with("--nofile=1024");
    let mut connection = connect(&machine, User::BOB, &machine.token);
    let everything = GetManifest::of_trunk(Seq(1), Seq::ZERO, Selection::everything());
    for item in &connection.call(&everything, &[]).unwrap().decode().unwrap().items[..200] {
        connection.call(&Prefetch { files: vec![item.file.unwrap()] }, &[]).unwrap();
    }
    connection.call(&begin(Method::Overlay), &[]).unwrap();
    assert!(matches!(connection.call(&FetchLayers {}, &[]), Err(Failure::NoOverlay(_))));
    let (path, text) = numbered(299);
    let script = format!("trunkline checkout src --json | grep -o plain; cat src/{path}");
    assert_eq!(machine.start_job(User::ALICE, &script).finish(), format!("plain\n{text}"));
}

/// An overlay shows its upper folder without the mounts in it, and a job can move a folder there.
#[test]
fn a_job_that_could_move_a_hidden_file_into_its_layers_gets_no_overlay() {
    hide_mounts_from_other_tests();
    let Some(machine) = Machine::start() else { return };
    let gets_overlay = |user| {
        let script = "trunkline checkout src --method overlay 2>&1 || true";
        let output = machine.run_on_host(user, &machine.folder_of(user), "", script);
        assert!(output.contains("Checked out") || output.contains("hides"), "{output}");
        output.contains("Checked out")
    };
    let home = machine.folder_of(User::BOB);
    let mount = |script: &str| {
        machine.cluster.shell(&format!("cd {}; {script}", home.display())).ok();
    };
    // These hide nothing, lie in no folder that Bob may rename, or are out of reach.
    mount("mkdir -p folder/empty; mount -t tmpfs roots folder/empty");
    mount("echo secret > fixed; mount --bind /dev/null fixed");
    mount("mkdir -p covered/a; echo secret > covered/a/b; mount --bind /dev/null covered/a/b");
    mount("mount -t tmpfs roots covered");
    // This one lies in a volume beneath an overlay, as in a container.
    mount("mkdir -p a/volume b root folder/inner; mount -t overlay -o lowerdir=a:b roots root");
    mount("mount --bind folder root/volume; mount -t tmpfs roots root/volume/inner");
    assert!(gets_overlay(User::BOB));

    mount("echo secret > folder/secret; mount --bind /dev/null folder/secret");
    assert!(!gets_overlay(User::BOB) && gets_overlay(User::ALICE));
    mount("umount folder/secret");
    mount("mkdir folder/keys; mv folder/secret folder/keys; mount -t tmpfs roots folder/keys");
    assert!(!gets_overlay(User::BOB));
}

#[test]
fn an_overlay_of_the_hosts_root_creates_nothing_in_another_users_folder() {
    hide_mounts_from_other_tests();
    let Some(machine) = Machine::start() else { return };
    // On a file system of its own, no mount of the machine's can cost the job its overlay.
    let (home, file) = (machine.folder_of(User(0)), numbered(0).0);
    machine.cluster.shell(&format!("mount -t tmpfs roots {}", home.display())).ok();
    let job = |script: &str| machine.run_on_host(User(0), &home, "--bounding-set=-all", script);
    job("trunkline checkout src --method overlay");
    rustix::mount::unmount(home.join("src"), UnmountFlags::empty()).unwrap();
    let alices = home.join("src/.trunkline/layers/upper").join(&file).parent().unwrap().to_owned();
    fs::create_dir_all(&alices).unwrap();
    chown(&alices, Some(User::ALICE.0), None).unwrap();
    let alices = File::open(alices).unwrap();
    job(&format!("trunkline checkout --resume src; echo > src/own; echo > src/{file} || true"));
    assert_eq!(rustix::fs::Dir::read_from(&alices).unwrap().count(), 2, "more than `.` and `..`");
}

#[test]
fn a_job_that_may_mount_cannot_lift_the_flags_that_its_folder_has() {
    hide_mounts_from_other_tests();
    let Some(machine) = Machine::start() else { return };
    for (flag, lifted) in [("noexec", "exec"), ("nodev", "dev"), ("nosuid", "suid")] {
        let volume = machine.folder_of(User::BOB);
        machine.cluster.shell(&format!("mount --bind -o {flag} {0} {0}", volume.display())).ok();
        let script = format!(
            "trunkline checkout src --method overlay > /dev/null; echo new > src/new
            mount -o remount,bind,{lifted} src 2> /dev/null || echo refused
            trunkline release --force src"
        );
        let output = machine.run_on_host(User::BOB, &volume, "unshare -Urm", &script);
        assert_eq!(output, "refused\nReleased src.\n");
    }
    wait_until("nothing is held", || machine.metric("trunkline_cache_overlays") == 0.0);
}

#[test]
fn subordinate_ids_take_from_the_share_of_their_owner() {
    hide_mounts_from_other_tests();
    let Some(mut machine) = Machine::start() else { return };
    machine.kill_daemon();
    // The machine may have no such file to mount over.
    let ranges = format!("{}:500000:4", User::BOB.0);
    let cover = "mount -t overlay etc -o lowerdir=etc:/etc /etc";
    machine.cluster.shell(&format!("mkdir etc; echo {ranges} > etc/subuid; {cover}")).ok();
    // There are 128 connections, and each container may have 32.
    machine.start_daemon_with("--nofile=1024");
    let address = Address::Shared(machine.socket());
    let try_connect = |id| {
        let mut connection = as_user(User(id), || Connection::existing(&address).unwrap().unwrap());
        connection.call(&GetCluster {}, &[]).ok().map(|_| connection)
    };
    let ids = [User::BOB.0, 500_000, 500_001, 500_002, 500_003];
    let held = Vec::from_iter(ids.repeat(32).into_iter().filter_map(try_connect));
    assert!((1..=32).contains(&held.len()), "one user has {} connections", held.len());
    assert!(try_connect(User::ALICE.0).is_some());
}

#[test]
fn a_fuse_file_that_is_never_flushed_keeps_no_daemon_from_exiting() {
    let Some(mut machine) = needs::fuse().then(Machine::start).flatten() else { return };
    machine.kill_daemon();
    for signal in [Signal::TERM, Signal::KILL] {
        let mut command = machine.cluster.command("trunkline");
        let mut daemon = Running::start(command.args(["daemon", "run", "--shared", "run/socket"]));
        wait_until("the daemon listens", || UnixStream::connect(machine.socket()).is_ok());
        let (_job, mut connection) = connect_from_a_process(&machine);
        // It is dropped before the daemon, whose end it would otherwise hold up.
        let place = AbortOnDrop(machine.folder_of(User::BOB).join("file"));
        let (mut device, file) = unanswered_fuse_file(&place.0);
        send_descriptors(&connection, &[file.as_fd()]);
        // The daemon refuses this version, and closes the file.
        connection.write_all(&[0; 7]).unwrap();
        let mut request = vec![0; 1 << 20];
        const FLUSH: u8 = 25;
        assert!(device.read(&mut request).unwrap() > 16 && request[4] == FLUSH);
        std::thread::spawn(move || drop(file));
        rustix::process::kill_process(Pid::from_child(&daemon.child), signal).unwrap();
        wait_until("the daemon has exited", || daemon.child.try_wait().unwrap().is_some());
    }
}

/// Answers a FUSE file system that is one empty folder, and counts the requests.
fn serve_empty_folder(mut device: File, count: &AtomicUsize) {
    const FORGET: u8 = 2;
    const GETATTR: u8 = 3;
    const STATFS: u8 = 17;
    const INIT: u8 = 26;
    let mut request = vec![0; 1 << 20];
    while device.read(&mut request).is_ok() {
        count.fetch_add(1, Ordering::SeqCst);
        let (error, reply): (i32, Vec<u32>) = match request[4] {
            FORGET => continue,
            GETATTR => (0, [&[0; 19][..], &[0o40755, 1], &[0; 5]].concat()),
            STATFS => (0, [&[0; 10][..], &[512, 255], &[0; 8]].concat()),
            INIT => (0, vec![7, 22, 0, 0, 0, 4096]),
            _ => (-Errno::NOSYS.raw_os_error(), Vec::new()),
        };
        let mut message = [16 + 4 * reply.len() as i32, error].map(i32::to_le_bytes).concat();
        message.extend(&request[8..16]);
        message.extend(reply.iter().flat_map(|word| word.to_le_bytes()));
        let _ = device.write_all(&message);
    }
}

/// Mounts such a file system as Bob's.
fn mount_empty_fuse_folder(
    place: std::path::PathBuf,
    more_options: &str,
    count: &'static AtomicUsize,
) -> AbortOnDrop {
    let (place, id) = (AbortOnDrop(place), User::BOB.0);
    let device = File::options().read(true).write(true).open("/dev/fuse").unwrap();
    let number = device.as_raw_fd();
    let options = format!(
        "fd={number},rootmode=40755,user_id={id},group_id={id},default_permissions{more_options}"
    );
    let options = std::ffi::CString::new(options).unwrap();
    rustix::mount::mount("counted", &place.0, "fuse", MountFlags::empty(), &*options).unwrap();
    std::thread::spawn(move || serve_empty_folder(device, count));
    place
}

/// The overlay must be refused.
fn ask_for_unmount_and_overlay(machine: &Machine, root: &OwnedFd) {
    let mut connection = connect(machine, User::BOB, &machine.token);
    connection.call(&DetachOverlay { resources: None }, &[root.as_fd()]).unwrap();
    connection.call(&begin(Method::Overlay), &[]).unwrap();
    connection.call(&FetchLayers {}, &[]).unwrap();
    let call = AttachOverlay { is_volatile: true, inner_uid: 0, inner_gid: 0 };
    assert!(connection.call(&call, &[root.as_fd()]).is_err());
}

/// The kernel keeps the daemon out of another user's FUSE folder, but an overlay asks as its mounter.
#[test]
fn a_jobs_own_overlay_does_not_make_the_daemon_ask_the_jobs_fuse_server() {
    static REQUESTS: AtomicUsize = AtomicUsize::new(0);
    let Some(machine) = needs::fuse().then(Machine::start).flatten() else { return };
    let [place, empty, overlay] = [(); 3].map(|()| machine.folder_of(User::BOB));
    let (place, id) = (mount_empty_fuse_folder(place, "", &REQUESTS), User::BOB.0);
    let script = r#"mount -t overlay -o "lowerdir=$1:$2" own "$3"; echo; exec sleep 600"#;
    let mut command = std::process::Command::new("unshare");
    command.args(["-Urm", "sh", "-ec", script, "sh"]).args([&place.0, &empty, &overlay]);
    let job = Running::start(command.uid(id).gid(id));
    job.next_line();
    let path = format!("/proc/{}/root{}", job.child.id(), overlay.display());
    let root = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();

    let before = REQUESTS.load(Ordering::SeqCst);
    ask_for_unmount_and_overlay(&machine, &root);
    assert_eq!(REQUESTS.load(Ordering::SeqCst), before);
}

/// With `user_allow_other` in `/etc/fuse.conf`, a job can let the daemon into its FUSE file system.
#[test]
fn a_fuse_folder_that_admits_all_users_is_asked_nothing_by_the_daemon() {
    static REQUESTS: AtomicUsize = AtomicUsize::new(0);
    let Some(machine) = needs::fuse().then(Machine::start).flatten() else { return };
    let place = mount_empty_fuse_folder(machine.folder_of(User::BOB), ",allow_other", &REQUESTS);
    let folder = rustix::fs::open(&place.0, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
    rustix::fs::fstatfs(&folder).unwrap();
    let before = REQUESTS.load(Ordering::SeqCst);
    ask_for_unmount_and_overlay(&machine, &folder);
    assert_eq!(REQUESTS.load(Ordering::SeqCst), before);
}

/// A job without privileges can mount FUSE with `fusermount3`, and unmount it once it has an overlay.
#[test]
fn fuse_over_a_hidden_file_is_not_searched_and_gets_the_job_no_overlay() {
    static REQUESTS: AtomicUsize = AtomicUsize::new(0);
    hide_mounts_from_other_tests();
    let Some(machine) = needs::fuse().then(Machine::start).flatten() else { return };
    let home = machine.folder_of(User::BOB);
    let hide = "mkdir folder; echo secret > folder/secret; mount --bind /dev/null folder/secret";
    machine.cluster.shell(&format!("cd {}; {hide}", home.display())).ok();
    let cover = mount_empty_fuse_folder(home.join("folder"), ",allow_other", &REQUESTS);
    rustix::fs::statfs(&cover.0).unwrap();
    let before = REQUESTS.load(Ordering::SeqCst);
    let script = "trunkline checkout src --method overlay 2>&1 || true";
    let output = machine.run_on_host(User::BOB, &home, "", script);
    assert_eq!(REQUESTS.load(Ordering::SeqCst), before);
    assert!(output.contains("hides"), "{output}");
}

/// Such a job can put a hiding mount out of the daemon's sight. Whether an overlay then shows the hidden
/// file is up to the kernel, which must judge the daemon's overlay as it does one of the job's own.
#[test]
fn an_overlay_shows_a_job_that_may_mount_no_more_than_its_own_overlay_would() {
    hide_mounts_from_other_tests();
    let Some(machine) = Machine::start() else { return };
    let home = machine.folder_of(User::BOB);
    let hide = format!(
        "cd {}; for name in a b; do mkdir $name; echo secret > $name/file; chown -R {1}:{1} $name
        mount --bind /dev/null $name/file; done",
        home.display(),
        User::BOB.0
    );
    machine.cluster.shell(&hide).ok();
    let script = "mkdir own lower upper work
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work,userxattr own own
        mv a upper; test -d own/a; cat own/a/file 2> /dev/null || echo refused
        mount -t tmpfs cover upper; mount -t tmpfs cover b
        mkdir src; exec 3< src
        trunkline checkout src --method overlay > /dev/null; umount b
        mv b /proc/self/fd/3/.trunkline/layers/upper
        test -d src/b; cat src/b/file 2> /dev/null || echo refused";
    let output = machine.run_on_host(User::BOB, &home, "unshare -Urm", script);
    assert!(output == "refused\nrefused\n" || output.starts_with("secret\n"), "{output}");
}
