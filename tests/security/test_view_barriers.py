"""Whether a reader's expression fails tells it nothing about the rows that a view hides."""

import contextlib

import psycopg
import pytest
from harness import deltrie, eventually

TABLES = """
    CREATE TABLE pay (id INT PRIMARY KEY, team INT, cents INT); CREATE INDEX ON pay (cents);
    CREATE TABLE open (team INT PRIMARY KEY);
    INSERT INTO pay VALUES (1, 1, 100), (2, 2, 777), (4, NULL, 777); INSERT INTO open VALUES (1);
    CREATE USER ann PASSWORD 'x'; GRANT CREATE ON SCHEMA public TO ann"""
# Each shows only the first row.
VIEWS = {
    "filter": "SELECT * FROM pay WHERE team = 1",
    "clock": "SELECT * FROM pay WHERE to_timestamp(team * 1e9) < now()",
    "subquery": "SELECT * FROM pay WHERE team IN (SELECT team FROM open)",
    "join": "SELECT pay.* FROM pay JOIN open USING (team)",
    "having": "SELECT id, cents FROM pay GROUP BY id, cents HAVING max(team) = 1",
    "except": "SELECT id, cents FROM pay EXCEPT SELECT id, cents FROM pay WHERE team IS DISTINCT FROM 1",
}
# Each would fail on the others.
PROBES = [
    "SELECT id FROM shown WHERE 1 / (cents - 777) = 0",
    "SELECT id FROM shown WHERE id > 0 AND cents > 0 AND 1 / (cents - 777) = 0",
    "SELECT id FROM (SELECT id, 1 / (cents - 777) AS n FROM shown) s WHERE n = 0",
    "SELECT a.id FROM shown a JOIN shown b ON 1 / (a.cents - 777) + 1 = b.id",
    "SELECT id FROM shown WHERE 1 / (cents - 777) + 1 IN (SELECT id FROM shown)",
    "SELECT id FROM shown a WHERE EXISTS (SELECT FROM shown b WHERE b.id >= a.id AND 1 / (b.cents - 777) = 0)",
    "SELECT min(id) FROM shown GROUP BY 1 / (cents - 777)",
    "SELECT id FROM shown WHERE 'a' LIKE CASE WHEN cents = 777 THEN '" + 20_000 * "_%" + "' ELSE 'a' END",
]


@pytest.fixture(params=VIEWS.values(), ids=VIEWS)
def lone(start_cluster, request):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    for statement in [*TABLES.split(";"), f"CREATE VIEW shown AS {request.param}", "GRANT SELECT ON shown TO ann"]:
        cluster[0].sql(statement)
    return cluster


def outcome(cluster, *statements):
    """Ann's rows from the last of them, or the first failure's code."""
    with contextlib.closing(cluster[0].connect(user="ann", password="x")) as ann:
        try:
            return [ann.execute(statement) for statement in statements][-1].fetchall()
        except psycopg.Error as error:
            return error.sqlstate


def test_a_query_meets_no_hidden_row(lone):
    assert [outcome(lone, probe) for probe in PROBES] == len(PROBES) * [[(1,)]]
    for key in ("id = 2", "cents = 777"):
        assert outcome(lone, f"SELECT id FROM shown WHERE {key} AND 1 / (cents - 777) = 0") == []
    assert outcome(lone, f"CREATE VIEW own AS {PROBES[0]}", "TABLE own") == [(1,)]
    assert outcome(lone, f"CREATE TABLE copied AS {PROBES[0]}", "TABLE copied") == [(1,)]


def test_a_materialized_view_of_the_reader_meets_no_hidden_row(lone):
    create = "CREATE MATERIALIZED VIEW m{} AS {}".format
    assert [outcome(lone, create(n, probe), f"TABLE m{n}") for n, probe in enumerate(PROBES)] == len(PROBES) * [[(1,)]]
    lone.restart_all()[0].sql("INSERT INTO pay VALUES (3, 2, 777)")
    assert [outcome(lone, f"TABLE m{n}") for n in range(len(PROBES))] == len(PROBES) * [[(1,)]]


@pytest.mark.parametrize("lone", [VIEWS["join"]], ids=["join"], indirect=True)
@pytest.mark.parametrize("way", ["restored", "revoked", "replaced"])
def test_a_materialized_view_that_its_owner_did_not_plan_as_a_reader_gets_barriers(lone, start_cluster, tmp_path, way):
    node, view = lone[0], f"MATERIALIZED VIEW own AS {PROBES[0]}"
    node.sql("DELETE FROM pay WHERE id > 1")
    if way == "revoked":
        node.sql("GRANT READ TO ann")
    assert outcome(lone, f"CREATE {view}", "CREATE MATERIALIZED VIEW above AS SELECT * FROM own", "TABLE above") == [(1,)]
    if way == "revoked":
        node.sql("REVOKE READ FROM ann")
    elif way == "replaced":
        node.sql(f"CREATE OR REPLACE {view} AND id > 0")
    else:
        deltrie("backup", tmp_path / "backup", "--at", node.address).check_returncode()
        lone = start_cluster("copy", nodes=1, workers=1, flags=["--copies", 1])
        node = lone[0]
        deltrie("restore", tmp_path / "backup", "--at", node.address).check_returncode()
        node.sql("ALTER USER ann PASSWORD 'x'")
    if way != "replaced":
        eventually(lambda: "rebuilt a view" in node.log(), seconds=20)

    node.sql("INSERT INTO pay VALUES (2, 2, 777), (3, 1, 200)")
    assert outcome(lone, "SELECT id FROM above ORDER BY id") == [(1,), (3,)]
    assert outcome(lone.restart_all(), "SELECT id FROM above ORDER BY id") == [(1,), (3,)]
    assert node.log().count("rebuilt a view") == (way != "replaced")


@pytest.mark.parametrize("lone", [VIEWS["join"]], ids=["join"], indirect=True)
def test_a_materialized_view_meets_no_hidden_row_in_the_transaction_that_creates_it(lone):
    assert outcome(lone, "BEGIN", f"CREATE MATERIALIZED VIEW own AS {PROBES[0]}", "TABLE own") == [(1,)]


@pytest.mark.parametrize("lone", [VIEWS["join"]], ids=["join"], indirect=True)
def test_a_view_tells_nothing_of_hidden_rows_once_read_is_revoked(lone):
    node = lone[0]
    node.sql("GRANT READ TO ann")
    node.sql("DELETE FROM pay WHERE id > 1")
    assert outcome(lone, f"CREATE MATERIALIZED VIEW own AS {PROBES[0]}", "TABLE own") == [(1,)]
    node.sql("REVOKE READ FROM ann; INSERT INTO pay VALUES (2, 2, 777)")

    def is_built():
        answer = outcome(lone, "TABLE own")
        assert answer in ("55000", [(1,)])
        return answer != "55000"

    eventually(is_built, seconds=20)


@pytest.mark.parametrize("lone", [VIEWS["filter"]], ids=["filter"], indirect=True)
def test_a_subscription_meets_no_hidden_row_though_it_began_with_read(lone):
    node = lone[0]
    node.sql("DELETE FROM pay WHERE id > 1; REVOKE SELECT ON shown FROM ann; GRANT READ TO ann")
    with contextlib.closing(node.connect(user="ann", password="x")) as ann:
        ann.execute(f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE ({PROBES[0]}); FETCH 100 FROM c")
        node.sql("GRANT SELECT ON shown TO ann; REVOKE READ FROM ann")
        node.sql("INSERT INTO pay VALUES (2, 2, 777), (4, NULL, 777), (987654, 1, 200)")
        eventually(lambda: any(987654 in row for row in ann.execute("FETCH 100 FROM c")))


@pytest.mark.parametrize("lone", [VIEWS["join"]], ids=["join"], indirect=True)
def test_a_snapshot_that_is_older_than_the_grant_meets_no_hidden_row(lone):
    node = lone[0]
    node.sql("REVOKE SELECT ON shown FROM ann; GRANT SELECT ON open TO ann")
    with contextlib.closing(node.connect(user="ann", password="x")) as ann:
        ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE open")
        node.sql("GRANT SELECT ON shown TO ann")
        with pytest.raises(psycopg.errors.SerializationFailure):
            ann.execute(PROBES[0])
        ann.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert ann.execute(PROBES[0]).fetchall() == [(1,)]


@pytest.mark.parametrize("lone", [VIEWS["filter"]], ids=["filter"], indirect=True)
def test_a_deep_stack_of_granted_views_can_be_read(lone):
    node = lone[0]
    node.sql("CREATE VIEW n0 AS SELECT * FROM shown; INSERT INTO pay VALUES (5, 1, 10), (6, 1, 24)")
    for n in range(1, 25):
        node.sql(f"CREATE VIEW n{n} AS SELECT * FROM n{n - 1} WHERE 1 / (cents - 777) + cents <> {n}")
    node.sql("GRANT SELECT ON " + ", ".join(f"n{n}" for n in range(25)) + " TO ann")
    assert outcome(lone, "SELECT id FROM n24") == [(1,)]
    assert outcome(lone, "BEGIN", "DECLARE c CURSOR FOR SUBSCRIBE n24", "FETCH 1 FROM c") != "54000"
