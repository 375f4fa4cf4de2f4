"""The first version does not record that a default has been altered."""

import contextlib

import psycopg
from harness import deltrie
from harness.known import KnownIssue, certain_known_issue
from samples import altered_default, unpack


@certain_known_issue
def test_a_retraction_does_not_miss_a_row_that_got_a_default_of_the_first_version(start_cluster, tmp_path):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    deltrie("load", unpack(altered_default.ARCHIVE, tmp_path)[1], "--at", node.address).check_returncode()
    with contextlib.suppress(psycopg.errors.UndefinedColumn):
        node.sql("INSERT INTO altered (a, _diff) VALUES (1, -1)")
    rows = node.sql("SELECT * FROM signed_rows('altered') ORDER BY c")
    if rows == [(1, 5, 1), (1, 6, -1)]:
        raise KnownIssue
    assert rows in ([], [(1, 5, 1)])
