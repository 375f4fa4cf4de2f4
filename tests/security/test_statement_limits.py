"""No statement outlives its time limit or its client, or takes its node past its memory, whatever it loops over."""

import contextlib

import pytest
from harness import eventually
from psycopg import errors

# Its levels are so cheap that the work pauses long before a time slice is over.
ENDLESS = "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n < 0"
BRACKETS = "'[' || repeat('[' || repeat(repeat('[', 200) || repeat(']', 200) || ',', 200) || '1],', 200) || '1]'"
DOUBLING = "WITH RECURSIVE r (s) AS (SELECT '1'::jsonb UNION ALL SELECT jsonb_build_array(s, s) FROM r) SELECT count(s) FROM r"


@pytest.fixture
def lone(start_cluster):
    return lambda *flags: start_cluster(nodes=1, workers=1, flags=["--copies", 1, *flags])[0]


def test_a_time_limit_stops_an_endless_recursion(db):
    db.execute("SET statement_timeout = '100ms'")
    for _ in range(10):
        with pytest.raises(errors.QueryCanceled):
            db.execute(ENDLESS)


def test_an_endless_recursion_stops_when_its_client_has_left(cluster, db):
    def is_running():
        return db.execute("SELECT FROM pg_stat_activity WHERE query LIKE 'WITH RECURSIVE r%'").rowcount > 0

    for _ in range(5):
        with contextlib.closing(cluster[0].connect()) as leaving:
            leaving.pgconn.send_query(ENDLESS.encode())
            eventually(is_running)
        eventually(lambda: not is_running())


def test_the_limit_on_a_querys_time_holds_in_create_table_as(lone):
    node = lone("--max-query-seconds", 1)
    with contextlib.closing(node.connect()) as db:
        db.execute("SET statement_timeout = '40s'")
        with pytest.raises(errors.QueryCanceled) as error:
            db.execute("CREATE TABLE t AS SELECT count(*) FROM generate_series(1, 100000000000) g WHERE g % 7 = 3")
    assert error.value.diag.message_detail == "The limit is 1s."


@pytest.mark.parametrize(
    "statement",
    [
        f"SELECT ({BRACKETS})::jsonb IS NULL",
        DOUBLING,
        f"INSERT INTO documents SELECT ({BRACKETS})::jsonb",
        f"CREATE MATERIALIZED VIEW v AS SELECT jsonb_typeof(({BRACKETS} || blank)::jsonb) FROM blanks; TABLE v",
    ],
    ids=["cast", "recursion", "insert", "view"],
)
def test_a_deeply_nested_jsonb_keeps_its_node_within_its_memory(lone, statement):
    node = lone("--memory", "512MiB")
    node.sql("CREATE TABLE documents (doc JSONB); CREATE TABLE blanks AS SELECT ' ' AS blank")
    with pytest.raises((errors.OutOfMemory, errors.ProgramLimitExceeded)):
        node.sql(statement)
    assert node.peak_memory_bytes() < 512 << 20
