"""Makes a program that is already ending fail, and keeps the rest of its cleanup."""

import ctypes
import multiprocessing
import os
import sys
import threading

_FAILURE = 120
_has_failed = threading.Lock()


class Guard(threading.Thread):
    """A thread that only keeps the program from ending."""


def _other_threads() -> list[threading.Thread]:
    return [it for it in threading.enumerate() if it.is_alive() and not it.daemon and it is not threading.current_thread()]


def has_begun() -> bool:
    """Whether all of the program's own threads have ended."""
    return all(isinstance(thread, Guard) for thread in _other_threads())


def is_in_handler() -> bool:
    """Whether this is an `atexit` handler, after which Python waits for no thread."""
    return threading.current_thread() is threading.main_thread() and not threading.main_thread().is_alive()


def is_unheeded() -> bool:
    """Whether this is a child of `multiprocessing`. A pool ends its workers at any time, and ignores their status."""
    return multiprocessing.parent_process() is not None


def fail() -> None:
    """For a guard or a handler, once the exit has begun."""
    if not _has_failed.acquire(blocking=False):
        return
    if is_unheeded():
        # Such a child ends by `os._exit` as soon as its threads have, with a status that is settled already.
        for thread in _other_threads():
            thread.join()
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(1)
    # Python has settled its status too. C's handlers run after all of Python's cleanup, and this one replaces the status.
    libc = ctypes.CDLL(None)
    libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(_FAILURE), None)
