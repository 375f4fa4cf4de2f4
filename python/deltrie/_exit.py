"""Makes a program that is already ending fail, and keeps the rest of its cleanup."""

import atexit
import multiprocessing
import os
import sys
import threading
from typing import Any, TextIO

_has_failed = threading.Lock()


class _Unflushable:
    """Once its main thread has ended, only a standard stream that can't be flushed changes Python's exit status, to 120."""

    closed = False

    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        raise OSError("a producer has not saved its batches")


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


def fail() -> None:
    """For a guard or a handler, once the exit has begun."""
    if _has_failed.acquire(blocking=False) and multiprocessing.parent_process():
        # Such a child ends by `os._exit` as soon as its threads have, with a status that is settled already.
        for thread in _other_threads():
            thread.join()
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(1)
    if is_in_handler():
        _set_status()


@atexit.register
def _set_status() -> None:
    if _has_failed.locked():
        sys.stderr = _Unflushable(sys.stderr)
