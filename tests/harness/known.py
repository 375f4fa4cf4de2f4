"""A test of an open bug raises `KnownIssue` where it has seen that bug's symptom. Any other failure counts.

One that misses the moment for its trigger, as it may on a busy machine, returns and so passes.
"""

import contextlib
import re
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest

from .cluster import Cluster

MIN_OUTAGE_S = 5


class KnownIssue(Exception):
    pass


known_issue = pytest.mark.xfail(strict=False, raises=KnownIssue, reason="a known issue")
# For a bug that shows every time, so that its test can't pass unnoticed.
certain_known_issue = pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a known issue")


@contextlib.contextmanager
def known_outage():
    """The symptom is that a request waits for long, and then hears that the cluster is unavailable or its write in doubt."""
    began = time.monotonic()
    try:
        yield
    except (psycopg.errors.CannotConnectNow, psycopg.errors.StatementCompletionUnknown, pa.ArrowException) as error:
        is_outage = isinstance(error, psycopg.Error) or re.search("(^|message: )UNAVAILABLE: ", str(error))
        has_other_cause = re.search("--accept-loss|whole copy|no room", str(error))
        if is_outage and not has_other_cause and time.monotonic() - began >= MIN_OUTAGE_S:
            raise KnownIssue from error
        raise


@contextlib.contextmanager
def known_error(kind: type[Exception], words: str = "") -> Iterator[None]:
    """The symptom is an error of that kind, with those words."""
    try:
        yield
    except kind as error:
        if words in str(error):
            raise KnownIssue(str(error)) from error
        raise


def comes(condition: Callable[[], object], seconds: float) -> bool:
    """Whether `condition` holds within that time. Unlike `eventually`, it does not fail otherwise."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, psycopg.OperationalError):
            if condition():
                return True
        time.sleep(0.1)
    return False


@contextlib.contextmanager
def until_stopped(cluster: Cluster, *clients: Callable[[], object]) -> Iterator[list[Future]]:
    """Runs each client in a thread. Leaving stops the cluster, which ends them, so that no backlog is waited for."""
    with ThreadPoolExecutor(len(clients)) as pool:
        try:
            yield [pool.submit(client) for client in clients]
        finally:
            cluster.stop()
