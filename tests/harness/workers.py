"""Stops one worker's thread of a node, and no other, as a wait for a core or a page would."""

import contextlib
import ctypes
import os
import platform
from collections.abc import Iterator
from pathlib import Path

from .cluster import Node, require

SEIZE, INTERRUPT, RUN_TO_SYSTEM_CALL, DETACH, ANY_THREAD = 0x4206, 0x4207, 24, 17, 0x40000000
# A thread that is stopped at any other place may hold a lock which the node's other threads need, such as the allocator's.
READING_ITS_CLOCK, IDLE = {"x86_64": ("228", "202"), "aarch64": ("113", "98")}.get(platform.machine(), (None, None))


def worker_thread(node: Node) -> int:
    tasks = Path(f"/proc/{node.process.pid}/task").iterdir()
    (worker,) = (task for task in tasks if (task / "comm").read_text().strip() == "worker 0")
    return int(worker.name)


@contextlib.contextmanager
def stopped_worker(node: Node, system_call: str | None) -> Iterator[None]:
    """Stops the first worker when it is next in that call."""
    thread, ptrace = worker_thread(node), ctypes.CDLL(None).ptrace
    require("ptrace", system_call is not None and ptrace(SEIZE, thread, None, None) == 0)
    try:
        assert ptrace(INTERRUPT, thread, None, None) == 0
        os.waitpid(thread, ANY_THREAD)
        while Path(f"/proc/{thread}/syscall").read_text().split()[0] != system_call:
            assert ptrace(RUN_TO_SYSTEM_CALL, thread, None, None) == 0
            os.waitpid(thread, ANY_THREAD)
        yield
    finally:
        # If the node has ended, it can't be waited for until this thread has been.
        if ptrace(DETACH, thread, None, None) != 0:
            os.waitpid(thread, ANY_THREAD)
