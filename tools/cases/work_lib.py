"""Shared steps for some cases about working copies."""

from wc_lib import *

CONTROL = os.environ.get("CONTROL") == "1"


def at_call(calls, count, action="signal=KILL"):
    """For `before=`: kills the command as one of its threads begins such a system call for the `count`th time."""
    need(shutil.which("strace"), "this case needs strace")
    return ("strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:{action}:when={count}")


def texts(copy, folder=""):
    return {path: content.decode(errors="replace") for path, (_, content) in files_in(copy.root / folder).items()}


def land_without_an_answer(copy):
    """Kills `land` after the trunk has taken the stack, and before the working copy has moved past that land."""
    head = copy.cluster.head()
    for count in range(1, 12):
        done = copy("land", code=None, before=at_call("rename,renameat,renameat2", count))
        need(done.code < 0, f"`land` was not killed: {done.said}")
        if copy.cluster.head() > head:
            return need(copy.json("status")["base"] == head, "the working copy has moved past the land")
    raise Stuck("no killed `land` reached the trunk")


def start_held(copy, calls, count, *args, when="enter", seconds=3):
    """Starts a command, and returns while it is held for some seconds at one of its system calls, as on a busy machine."""
    need(shutil.which("strace"), "this case needs strace")
    trace = Path(tempfile.mkdtemp(), "trace")
    before = (
        "strace",
        "-o",
        trace,
        "-e",
        f"trace={calls}",
        "-e",
        f"inject={calls}:delay_{when}={seconds * 1_000_000}:when={count}",
    )
    running = ThreadPoolExecutor(1).submit(copy, *args, code=None, before=before)
    until(
        lambda: running.done() or trace.exists() and len(trace.read_text().splitlines()) >= count, "the command to get that far"
    )
    return running
