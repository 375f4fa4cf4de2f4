"""A test of an open bug raises `KnownIssue` where it has seen that bug's symptom. Any other failure counts."""

import contextlib
import re
import time

import psycopg
import pyarrow as pa
import pytest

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
