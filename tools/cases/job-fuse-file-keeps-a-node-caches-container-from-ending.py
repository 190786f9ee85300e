#!/usr/bin/env python3
"""A job that has /dev/fuse sends the shared node cache a file whose closing it never answers. The node cache is the first process of a
PID namespace, as in a container. That container must still end when the node cache is told to stop, or at least when it is killed."""

from job_lib import *

CLONE_NEWUSER, PR_SET_DUMPABLE = 0x10000000, 4
GETATTR, OPEN, FLUSH, INIT = 3, 14, 25, 26
REPLIES = {INIT: struct.pack("<II56x", 7, 31), OPEN: bytes(16), GETATTR: struct.pack("<16xQ52xII20x", 1, 0o100644, 1)}


def main(tmp):
    private_mounts()
    cluster = Cluster(tmp, replicas=1, caches=1)
    machine, libc = Machine(tmp, cluster, prefix=["unshare", "--pid", "--fork", "--mount-proc"]), ctypes.CDLL(None)
    (devices := tmp / "dev").mkdir()
    run("mount", "-t", "tmpfs", "tmpfs", devices)
    run("mknod", "-m", "666", devices / "fuse", "c", "10", "229")
    (file := devices / "file").touch()

    def serve(say):
        libc.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
        same(libc.unshare(CLONE_NEWUSER | CLONE_NEWNS), 0, "making a user namespace")
        for name, text in {"setgroups": "deny", "uid_map": f"0 {MALLORY} 1", "gid_map": f"0 {MALLORY} 1"}.items():
            Path("/proc/self", name).write_text(text)
        device = os.open(devices / "fuse", os.O_RDWR)
        same(libc.mount(b"job", bytes(file), b"fuse", 0, b"fd=%d,rootmode=100000,user_id=0,group_id=0" % device), 0, "mounting")
        if not os.fork():
            os.close(device)
            call = Call(machine)
            need(call(Call.STATUS)[0], "the node cache does not answer")
            socket.send_fds(call.link, [bytes(8)], [os.open(file, os.O_RDONLY)])
            time.sleep(100)
        while True:
            opcode, unique = struct.unpack_from("<4xIQ", os.read(device, 1 << 20))
            if opcode == FLUSH:
                say("closing")
            elif reply := REPLIES.get(opcode):
                os.write(device, struct.pack("<IiQ", 16 + len(reply), 0, unique) + reply)

    inner = int(Path(f"/proc/{machine.daemon.pid}/task/{machine.daemon.pid}/children").read_text())

    def has_exited(number):
        os.kill(inner, number)
        with contextlib.suppress(subprocess.TimeoutExpired):
            return machine.daemon.wait(8) is not None

    step("the node cache closes the job's file")
    pid, says = machine.fork(serve)
    same(says.readline(), "closing\n", "the job's file system")
    is_stuck = not (has_exited(signal.SIGTERM) or has_exited(signal.SIGKILL))
    os.kill(pid, signal.SIGKILL)
    machine.daemon.wait(20)
    expect(not is_stuck, "the container outlived SIGTERM and SIGKILL, and ended only once the job had ended")
    return "the container ended"


case(main)
