"""A `TEXT` constant is taken for a `CITEXT` where it meets one."""

from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_citext_meets_a_text_constant_as_it_does_a_text_column(db):
    db.execute("CREATE TABLE t (name CITEXT, typed TEXT); INSERT INTO t VALUES ('Ada', 'ada')")
    [(untyped, column, constant)] = db.execute("SELECT name = 'ada', name = typed, name = 'ada'::TEXT FROM t")
    assert untyped and not column
    if constant:
        raise KnownIssue
