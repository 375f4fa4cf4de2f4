"""Resuming in SQL from a time before a table's columns changed."""

import psycopg
import pytest

VIEW = "CREATE OR REPLACE MATERIALIZED VIEW v WITH (retain = '1 hour') AS SELECT {} FROM t"
HIDING = {"t": "ALTER TABLE t DROP pay CASCADE", "v": VIEW.format("id")}


@pytest.mark.parametrize("change", ["ADD b INT", "RENAME a TO b"])
def test_the_time_may_be_a_parameter(db, change):
    db.execute("CREATE TABLE t (a INT) WITH (retain = '1 minute')")
    (time,) = db.execute("SELECT current_tick()").fetchone()
    db.execute("INSERT INTO t VALUES (7)")
    db.execute(f"ALTER TABLE t {change}")
    assert any(7 in row for row in db.cursor().stream("SUBSCRIBE t AFTER %s WITH (trust_time)", [time]))


@pytest.mark.parametrize(("name", "query"), [("t", "t"), ("v", "v"), ("t", "(SELECT to_jsonb(t) FROM t)")])
def test_a_user_cannot_read_a_column_that_was_gone_before_its_grant(start_cluster, name, query):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE USER ann PASSWORD 'p'; CREATE TABLE t (id INT, pay TEXT) WITH (retain = '1 hour')")
    node.sql(VIEW.format("id, pay"))
    with node.connect(user="ann", password="p") as ann:
        (time,) = ann.execute("SELECT current_tick()").fetchone()
        node.sql("INSERT INTO t VALUES (1, 'secret')")
        node.sql(HIDING[name])
        node.sql(f"GRANT SELECT ON {name} TO ann")
        statement = f"COPY (SUBSCRIBE {query} AFTER {time} WITH (trust_time)) TO STDOUT"
        with pytest.raises(psycopg.Error, match="has been dropped"), ann.cursor().copy(statement) as copy:
            for row in copy.rows():
                assert "secret" not in str(row)
