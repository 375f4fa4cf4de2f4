"""`PREPARE` takes a domain over `CHAR(n)` for `TEXT`."""

from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_the_blanks_at_the_end_of_such_a_parameter_do_not_count(db):
    db.execute("CREATE DOMAIN code AS CHAR(3); CREATE TABLE t (c code); INSERT INTO t VALUES ('x')")
    db.execute("PREPARE p (code) AS SELECT 1 FROM t WHERE c = $1")
    assert db.execute("EXECUTE p('x')").fetchall() == [(1,)]
    if not db.execute("EXECUTE p('x  ')").fetchall():
        raise KnownIssue
