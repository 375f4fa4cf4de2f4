"""A PostgreSQL sink waits for good where the manual says that it goes on."""

import pytest
from harness import eventually
from harness.known import KnownIssue, certain_known_issue
from test_postgres_sink import create, delivered, server  # noqa: F401
from test_sinks import now

ALL = "SELECT * FROM t ORDER BY 1"


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=2, flags=["--copies", 1])[0]


def lasting_error(node):
    """Nothing once the sink has passed the present, or else the error that it shows after 15 s of trying."""
    passed = f"SELECT 1 FROM system.sinks WHERE position::BIGINT >= {now(node)}"
    try:
        eventually(lambda: node.sql(passed), 15)
    except AssertionError:
        return eventually(lambda: node.sql("SELECT error FROM system.sinks")[0][0])
    return ""


@pytest.mark.parametrize("acts", [pytest.param(True, marks=certain_known_issue), False])
@pytest.mark.parametrize(
    ("action", "change"),
    [
        ("ON DELETE CASCADE", "UPDATE t SET name = 'Ann' WHERE id = 1"),
        ("ON DELETE CASCADE", "UPDATE t SET name = 'former' WHERE id = 1; INSERT INTO t VALUES (3, 'ann', NULL)"),
        ("ON UPDATE CASCADE", "UPDATE t SET id = 3 WHERE id = 1"),
    ],
)
def test_a_key_that_acts_on_one_kind_of_change_does_not_hold_up_the_other(node, server, action, change, acts):  # noqa: F811
    """Outage. sinks.md: the sink waits only while the key "fails, or would change or delete a row". This does neither.

    Cause: `SelfReference::acts` is one flag for both ON DELETE and ON UPDATE. In the control the key has no action.
    """
    server.sql("CREATE EXTENSION citext")
    boss = f"boss CITEXT REFERENCES t (name) {action if acts else ''} DEFERRABLE INITIALLY DEFERRED"
    server.sql(f"CREATE TABLE t (id INT PRIMARY KEY, name CITEXT UNIQUE, {boss})")
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, name CITEXT, boss CITEXT)")
    node.sql("INSERT INTO t VALUES (1, 'ann', NULL), (2, 'bob', 'ann')")
    create(node, server)
    delivered(node, server)
    node.sql(change)
    if "would change a row" in (error := lasting_error(node)):
        raise KnownIssue(error)
    assert delivered(node, server) == node.sql(ALL)


@pytest.mark.parametrize("stale_rows", [pytest.param(3, marks=certain_known_issue), 1])
def test_leave_to_replace_holds_for_a_table_that_was_reloaded_with_more_rows(node, server, stale_rows):  # noqa: F811
    """Outage. sinks.md: "With `replace = true`, the sink deletes whatever the table has", and ALTER gives that again.

    Cause: `Ownership::take` is not told of `replaces`. In the control the table has fewer rows than were written.
    """
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    node.sql("INSERT INTO t VALUES (8), (9)")
    create(node, server)
    delivered(node, server)
    server.sql(f"TRUNCATE t; INSERT INTO t SELECT generate_series(1, {stale_rows})")
    node.sql("ALTER SINK s SET (replace = true)")
    if "has not written" in (error := lasting_error(node)):
        raise KnownIssue(error)
    assert delivered(node, server) == node.sql(ALL)
