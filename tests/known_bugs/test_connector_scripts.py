"""Statements that are sent together are one transaction, but for those of sources, sinks and secrets."""

import psycopg
import pytest
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_script_that_fails_has_created_no_secret(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    with pytest.raises(psycopg.Error):
        node.sql("CREATE SECRET s AS 'text'; SELECT 1 / 0")
    try:
        node.sql("CREATE SECRET s AS 'text'")
    except psycopg.errors.DuplicateObject as error:
        raise KnownIssue from error
