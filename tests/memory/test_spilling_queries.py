"""One-off queries whose sorts, groups and joins are larger than memory: the answers are right, and the files go again."""

import psycopg
import pytest
from harness import eventually
from harness.faults import without_scratch

pytestmark = pytest.mark.slow

LIMIT_MIB = 320
ROWS = 1_200_000
PAD = 200
# Each row has a text of its own, and they come in no order.
T = f"(SELECT g::BIGINT * 7919 % {ROWS} AS a, repeat('x', {PAD}) || g AS s, g FROM generate_series(1, {ROWS}) g)"
ALL = range(1, ROWS + 1)


@pytest.fixture
def node(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", f"{LIMIT_MIB}MiB"]).nodes
    yield node
    assert node.peak_memory_bytes() < LIMIT_MIB << 20
    eventually(lambda: node.status()["nodes"][0]["scratch_bytes"] == 0)


def test_a_sort_is_in_order_and_its_files_count_as_disk(node):
    with node.connect() as db, db.transaction(), db.cursor("sorted") as cursor:
        cursor.execute(f"SELECT a, g, length(s) FROM (SELECT * FROM {T} t ORDER BY s DESC, a OFFSET 1) u")
        first = cursor.fetchmany(1000)
        [status] = node.status()["nodes"]
        assert status["disk_bytes"] >= status["scratch_bytes"] > ROWS * PAD // 2
        rows = first + cursor.fetchall()
    assert rows == [(g * 7919 % ROWS, g, PAD + len(str(g))) for g in sorted(ALL, key=str, reverse=True)[1:]]


def test_groups_have_their_aggregates(node):
    half = ROWS // 2
    groups = f"""
        SELECT count(*) AS n, sum(g) AS total, min(g) AS low, max(g::TEXT) AS high, sum(g::FLOAT8 / 4) AS quarters
        FROM {T} t GROUP BY repeat('x', {PAD}) || (g - 1) % {half}"""
    wrong = f"n <> 2 OR total <> 2 * low + {half} OR quarters * 4 <> total OR high <> greatest(low::TEXT, (low + {half})::TEXT)"
    answer = node.sql(f"SELECT count(*), sum(low), count(*) FILTER (WHERE {wrong}) FROM ({groups}) u")
    assert answer == [(half, sum(range(1, half + 1)), 0)]


def test_distinct_values_are_counted(node):
    assert node.sql(f"SELECT count(DISTINCT s), count(*), sum(g), max(g) FROM {T} t") == [(ROWS, ROWS, sum(ALL), ROWS)]
    assert node.sql(f"SELECT count(DISTINCT s) FROM {T} t GROUP BY g % 2") == [(ROWS // 2,)] * 2


def test_aggregates_beside_distinct_values_keep_no_text_or_narrow_sum_for_each(node):
    node.sql("CREATE TABLE t (id INT, note TEXT)")
    for number in range(100):
        node.sql(f"INSERT INTO t VALUES ({number}, repeat(md5('{number}'), 32000))")
    assert node.sql("SELECT count(DISTINCT id), length(max(note)) FROM t") == [(100, 1_024_000)]
    rows = f"(SELECT g / 2 AS k, (g / 2 * 2 - 1) * {9 * 10**37}::NUMERIC AS n FROM generate_series(0, 3) g) u"
    assert node.sql(f"SELECT count(DISTINCT k), sum(n::DECIMAL(38, 0)) FROM {rows}") == [(2, 0)]


def test_every_kind_of_join_has_its_rows(node):
    x = f"(SELECT CASE WHEN g % 10 <> 0 THEN s END AS s, g FROM {T} t WHERE g % 3 <> 0) x"
    y = f"(SELECT s, g FROM {T} t WHERE g % 4 <> 0) y"
    left, right = [g for g in ALL if g % 3], [g for g in ALL if g % 4]
    both = [g for g in left if g % 10 and g % 4]
    assert node.sql(f"SELECT count(*), sum(x.g), sum(y.g) FROM {x} JOIN {y} USING (s)") == [(len(both), sum(both), sum(both))]
    assert node.sql(f"SELECT count(*), sum(x.g), sum(y.g) FROM {x} FULL JOIN {y} USING (s)") == [
        (len(left) + len(right) - len(both), sum(left), sum(right))
    ]
    unmatched = f"SELECT sum(g) FROM {x} WHERE NOT EXISTS (SELECT 1 FROM {y} WHERE y.s = x.s)"
    assert node.sql(unmatched) == [(sum(left) - sum(both),)]


def test_a_query_that_cannot_spill_or_would_never_stop_fails_alone(node):
    with pytest.raises(psycopg.errors.OutOfMemory, match="far more than is stored"):
        node.sql("SELECT repeat('x', 200) || g FROM generate_series(1, 2000000000) g ORDER BY 1")
    eventually(lambda: not list((node.dir / "scratch").glob("*")))
    (node.dir / "scratch").rmdir()
    without_scratch(node)
    with pytest.raises(psycopg.errors.OutOfMemory, match="can't spill"):
        node.sql(f"SELECT s FROM {T} t ORDER BY s")
    assert node.sql("SELECT 1") == [(1,)]
