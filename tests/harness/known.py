"""A test of an open bug raises `KnownIssue` where it has seen that bug's symptom. Any other failure counts."""

import contextlib
import re

import psycopg
import pyarrow as pa
import pytest


class KnownIssue(Exception):
    pass


known_issue = pytest.mark.xfail(strict=False, raises=KnownIssue, reason="a known issue")
# For a bug that shows every time, so that its test can't pass unnoticed.
certain_known_issue = pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a known issue")


@contextlib.contextmanager
def known_outage():
    """The symptom is that a node says that the cluster is unavailable, or that a write is in doubt."""
    try:
        yield
    except (psycopg.errors.CannotConnectNow, psycopg.errors.StatementCompletionUnknown) as error:
        raise KnownIssue from error
    except pa.ArrowException as error:
        if re.search("(^|message: )UNAVAILABLE: ", str(error)):
            raise KnownIssue from error
        raise
