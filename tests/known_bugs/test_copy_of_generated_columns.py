"""See journal/bugs/bug-new-copy-to-gives-generated-columns.md."""

from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_copy_of_a_whole_table_leaves_out_its_generated_columns(db):
    db.execute("CREATE TABLE t (a INT, b INT GENERATED ALWAYS AS (a + 1) STORED); INSERT INTO t VALUES (1)")
    with db.cursor().copy("COPY t TO STDOUT") as copy:
        rows = list(copy.rows())
    if rows == [("1", "2")]:
        raise KnownIssue
    assert rows == [("1",)]
