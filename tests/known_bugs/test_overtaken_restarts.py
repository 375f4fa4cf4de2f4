"""A transaction that has locked a sequence's tables does not learn of draws if it restarts that behind the mark."""

import contextlib

from harness.known import KnownIssue, known_issue
from psycopg import errors


@known_issue
def test_a_restart_under_a_lock_does_not_commit_once_another_has_drawn_its_value(cluster, db):
    db.execute("CREATE SEQUENCE s; CREATE TABLE t (n INT DEFAULT nextval('s'))")
    # The second call takes a block of two values.
    assert [db.execute("SELECT nextval('s')").fetchone()[0] for _ in range(2)] == [1, 2]
    with cluster[1].connect(autocommit=False) as migration:
        migration.execute("LOCK TABLE t; ALTER SEQUENCE s RESTART WITH 3")
        given = db.execute("SELECT nextval('s')").fetchone()
        with contextlib.suppress(errors.SerializationFailure):
            migration.commit()
    if db.execute("SELECT nextval('s')").fetchone() == given:
        raise KnownIssue
