"""See journal/bugs/bug-new-a-call-of-a-sequence-runs-under-a-false-condition.md."""

import pytest
from harness.known import KnownIssue, certain_known_issue


@pytest.mark.parametrize(
    "guard", [pytest.param("WHERE NOT EXISTS (SELECT FROM t)", marks=certain_known_issue), "LIMIT 0"]
)
def test_a_guard_keeps_a_sequence_from_being_set_back(db, guard):
    """A value is given twice.

    Cause: an unused call runs, even below a condition that is false for all rows. Control: another guard.
    """
    db.execute("CREATE TABLE t (id SERIAL); INSERT INTO t DEFAULT VALUES")
    db.execute(f"SELECT 1 FROM (SELECT setval('t_id_seq', 1, false)) q {guard}")
    if db.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchall() == [(1,)]:
        raise KnownIssue("the sequence was set back")
