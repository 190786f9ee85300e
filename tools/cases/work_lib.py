"""Shared steps for the cases about killed commands."""

from public_lib import *


def at_call(calls: str, count: int) -> tuple[str, ...]:
    """For `before=`: kills the command as one of its threads begins such a system call for the `count`th time."""
    need(shutil.which("strace"), "this case needs strace")
    return ("strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:signal=KILL:when={count}")
