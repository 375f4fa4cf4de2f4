"""Subscribers, producers and `AS OF` keep what their names meant, through renames and other changes of schema."""

import concurrent.futures
import contextlib
import time

import deltrie
import pyarrow as pa
import pytest
from harness import Producer, Subscriber
from harness.users import run
from psycopg import errors

pytestmark = pytest.mark.slow

TABLES = """CREATE TABLE t (id INT, price INT, cents INT) WITH (retain = '1 hour'); INSERT INTO t VALUES (1, 10, 1000);
    CREATE TABLE new (id INT, price INT) WITH (retain = '1 hour'); INSERT INTO new VALUES (1, 1000)"""
SWAPS = {
    "tables": "ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t",
    "tables at once": "BEGIN; ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t; COMMIT",
    "columns": "ALTER TABLE t RENAME price TO old; ALTER TABLE t RENAME cents TO price",
    "created": "ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT * FROM new",
}
each_swap = pytest.mark.parametrize("swap", SWAPS.values(), ids=SWAPS)


def now(db):
    return run(db, "SELECT current_tick()")[0][0]


def must_start_over():
    return pytest.raises(pa.ArrowException, match="OUT_OF_RANGE")


def heard(node, db, query, **ticket):
    with Subscriber(node, query, **ticket) as subscriber:
        return subscriber.through(now(db))


@each_swap
def test_a_subscriber_is_given_no_time_at_which_its_names_mean_something_else(cluster, db, swap):
    run(db, TABLES)
    query = "SELECT price FROM t"
    with Subscriber(cluster[1], query) as live:
        assert live.next() == {(10,): 1}
        before = live.time
        run(db, f"INSERT INTO t VALUES (2, 20, 2000); {swap}")
        with Subscriber(cluster[0], query, after=before) as resumed:
            for subscriber in (live, resumed):
                with must_start_over():
                    subscriber.through(now(db))
    assert (live.contents, resumed.contents) == ({(10,): 1, (20,): 1}, {(20,): 1})
    assert (1000,) in heard(cluster[1], db, query)


@pytest.mark.parametrize("read", ["SELECT * FROM {} AS OF", "SUBSCRIBE {} WITH (trust_time) AFTER"])
@pytest.mark.parametrize("end", ["DROP TABLE t", "ALTER TABLE t RENAME TO u; DROP TABLE u", "DROP SCHEMA own CASCADE"])
def test_a_past_time_never_leads_to_a_table_that_a_dropped_one_hid_then(db, read, end):
    run(db, "CREATE SCHEMA own; SET search_path = own, public")
    run(db, "CREATE TABLE own.t (id INT); CREATE TABLE public.t (id INT) WITH (retain = '1 hour')")
    before = now(db)
    run(db, end)
    after = now(db)
    run(db, "INSERT INTO public.t VALUES (1)")

    def fetch(name, time):
        with db.transaction():
            db.execute(f"DECLARE c CURSOR FOR {read.format(name)} {time}")
            db.execute("FETCH 1 FROM c")

    with pytest.raises(errors.SnapshotTooOld):
        fetch("t", before)
    fetch("public.t", before)
    fetch("t", after)


def test_a_name_whose_former_holder_is_gone_is_refused_at_earlier_times(cluster, db):
    run(db, TABLES)
    before = now(db)
    run(db, SWAPS["tables"] + "; DROP TABLE old")
    for statement in (f"SUBSCRIBE t AFTER {before} WITH (trust_time)", f"SELECT price FROM t AS OF {before}"):
        with pytest.raises(errors.SnapshotTooOld):
            next(db.cursor().stream(statement))


@each_swap
def test_a_complete_time_reads_the_same_after_a_swap(cluster, db, swap):
    run(db, TABLES)
    query = f"SELECT price FROM t AS OF {now(db)}"
    run(db, swap)
    assert run(db, query) == [(10,)]
    assert db.execute(query.replace("price", "*"), prepare=True).fetchall() == [(1, 10, 1000)]
    assert deltrie.connect(cluster[1].address).query(query).to_pylist() == [{"price": 10}]


@pytest.mark.parametrize("query", ["TABLE t", "SELECT to_jsonb(t) FROM t", "SELECT *, id FROM t"])
def test_whole_rows_that_went_on_without_a_new_column_resume_only_with_their_origin(cluster, db, query):
    run(db, "CREATE TABLE t (id INT) WITH (retain = '1 hour'); INSERT INTO t VALUES (1)")
    with Subscriber(cluster[1], query) as first:
        (row,), before = first.next(), first.time
        origin = first.reader.schema.metadata[b"origin"].decode()
        run(db, "ALTER TABLE t ADD n INT DEFAULT 5")
        first.through(now(db))
    run(db, "DELETE FROM t")
    assert heard(cluster[0], db, query, after=before) == {row: -1}
    assert heard(cluster[0], db, query, after=first.time, origin=origin) == {row: -1}
    assert heard(cluster[0], db, "SELECT id FROM t", after=first.time) == {(1,): -1}
    with must_start_over():
        heard(cluster[0], db, query, after=first.time)


def test_a_star_resumes_after_a_new_column_that_no_subscriber_went_without(cluster, db):
    run(db, "CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    with Subscriber(cluster[1], "SELECT id FROM t") as other:
        run(db, "ALTER TABLE t ADD n INT")
        other.through(now(db))
    run(db, "INSERT INTO t VALUES (1, 2)")
    assert heard(cluster[0], db, "SELECT * FROM t", after=other.time) == {(1, 2): 1}


def test_an_origin_in_another_cluster_is_refused(cluster, db, start_cluster):
    other = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    for node in (other, cluster[0]):
        node.sql("CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    with Subscriber(other, "TABLE t") as first:
        origin = first.reader.schema.metadata[b"origin"].decode()
    with pytest.raises(pa.ArrowException, match="OUT_OF_RANGE.*another cluster"):
        heard(cluster[0], db, "TABLE t", after=now(db), origin=origin)


def test_the_python_client_outlives_its_node_after_renames(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[1].sql("CREATE TABLE t (id INT, price INT) WITH (retain = '1 hour')")
    client = deltrie.connect(cluster[0].address)
    with client.producer("t", name="till") as producer, contextlib.closing(client.subscribe("TABLE t")) as changes:

        def send_and_hear(id):
            producer.send([{"id": id, "price": 10}])
            producer.flush()
            assert next(changes).rows.to_pylist() == [{"id": id, "price": 10, "_diff": 1}]

        next(changes)
        send_and_hear(1)
        for change in ("RENAME price TO cents", "ADD note TEXT", "RENAME TO sales"):
            cluster[1].sql(f"ALTER TABLE t {change}")
        send_and_hear(2)
        cluster[0].restart()
        cluster.wait_whole()
        send_and_hear(3)


@pytest.mark.parametrize(
    ("script", "sent", "stored"),
    [
        ("ALTER TABLE p DROP CONSTRAINT positive", (-1, "a"), (-1, "a", "old")),
        ("ALTER TABLE p ALTER id TYPE BIGINT", (2**40, "a"), (2**40, "a", "old")),
        ("ALTER TABLE p RENAME id TO number; ALTER TYPE e ADD VALUE 'b'", (2, "b"), (2, "b", "old")),
        ("ALTER TABLE p ALTER tariff SET DEFAULT 'new'", (2, "a"), (2, "a", "new")),
        ("ALTER TABLE p DROP x", (2, "a"), (2, "old")),
        ("ALTER TABLE p DROP x; ALTER TABLE p ADD x TEXT", (2, "c"), (2, "old", "c")),
    ],
)
def test_an_open_stream_writes_to_the_table_as_it_now_is(cluster, db, script, sent, stored):
    run(db, "CREATE TYPE e AS ENUM ('a')")
    run(db, "CREATE TABLE p (id INT CONSTRAINT positive CHECK (id > 0), x e, tariff TEXT DEFAULT 'old')")
    with Producer(cluster[1], "p") as producer:
        producer.write(1, {"id": [1], "x": ["a"]})
        run(db, f"DELETE FROM p; {script}")
        producer.write(2, {"id": [sent[0]], "x": [sent[1]]})
    assert run(db, "SELECT * FROM p") == [stored]


def test_a_former_version_is_kept_as_long_as_it_retains_and_a_stream_outlives_one_that_is_not(cluster, db):
    run(db, "CREATE TYPE e AS ENUM ('a'); CREATE TABLE p (x e); CREATE TABLE t (id INT)")
    run(db, "CREATE MATERIALIZED VIEW v WITH (retain = '10 minutes') AS SELECT id FROM t")
    before = now(db)
    with Producer(cluster[0], "p") as producer:
        producer.write(1, {"x": ["a"]})
        run(db, "ALTER TABLE t ADD unused TEXT; ALTER TABLE p ADD y INT; INSERT INTO t VALUES (1)")
        # Without `retain`, a former version is kept for 20 s.
        time.sleep(24)
        run(db, "ALTER TYPE e ADD VALUE 'b'")
        producer.write(2, {"x": ["b"]})
    assert heard(cluster[1], db, "SELECT id FROM v", after=before) == {(1,): 1}


@pytest.mark.parametrize("merge", [False, True])
def test_a_retired_view_that_fails_later_ends_no_subscriber(cluster, db, merge):
    run(db, "CREATE TABLE depots (id INT PRIMARY KEY, vans INT); INSERT INTO depots VALUES (1, 0), (2, 1)")
    run(db, "CREATE TABLE parcels (depot INT, grams INT)")
    query = "SELECT grams / vans AS grams FROM parcels JOIN depots ON id = depot"
    run(db, f"CREATE MATERIALIZED VIEW loads WITH (retain = '1 hour') AS {query}")
    before = now(db)
    run(db, "INSERT INTO parcels VALUES (2, 7); ALTER TABLE depots ADD unused TEXT")
    run(db, "UPDATE depots SET vans = 2 WHERE id = 1; INSERT INTO parcels VALUES (1, 10)")
    assert heard(cluster[1], db, "SELECT grams FROM loads", after=before, merge=merge) == {(7,): 1, (5,): 1}


def test_a_long_batch_of_upserts_goes_on_through_an_alter(start_cluster):
    node, rows = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0], 1_400_000
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    numbers = pa.array(range(rows), pa.int32())
    batch = pa.record_batch({"id": numbers, "n": numbers})
    with Producer(node, "t") as producer, node.connect() as db:
        producer.write(1, batch.slice(0, 1))
        db.execute("BEGIN; ALTER TABLE t ADD COLUMN note TEXT")
        producer.send(2, batch)
        time.sleep(2)
        db.execute("COMMIT")
        producer.ack()
    assert node.sql("SELECT count(*) FROM t") == [(rows,)]


def test_a_new_subscriber_always_finds_a_table_that_is_being_replaced(cluster, db):
    run(db, "CREATE TABLE t AS SELECT 1 AS id")

    def replace():
        for _ in range(25):
            run(db, "BEGIN; DROP TABLE t; CREATE TABLE t AS SELECT 1 AS id; COMMIT")
            # A subscriber meets at most one replacement.
            seen = len(snapshots)
            while len(snapshots) < seen + 2 and None not in snapshots:
                time.sleep(0.005)

    snapshots = []
    with concurrent.futures.ThreadPoolExecutor() as pool:
        replacing = pool.submit(replace)
        try:
            while not replacing.done():
                with Subscriber(cluster[1], "TABLE t") as subscriber:
                    snapshots.append(subscriber.next())
                assert snapshots[-1] == {(1,): 1}
        finally:
            snapshots.append(None)
        replacing.result()


def test_a_batch_under_a_used_number_is_not_said_to_be_unapplied(cluster, db):
    run(db, "CREATE TABLE t (id INT, tariff TEXT DEFAULT 'old')")
    with Producer(cluster[0], "t") as first:
        first.write(1, {"id": [1]})
    run(db, "ALTER TABLE t ALTER tariff SET DEFAULT 'new'")
    with Producer(cluster[0], "t", first.name) as again, pytest.raises(pa.ArrowException, match="has taken effect"):
        again.write(1, {"id": ["1"]})


@pytest.mark.parametrize("names", [1, 102])
def test_many_drops_hide_the_past_of_no_other_name_and_never_lead_to_a_namesake(db, names):
    db.execute("CREATE SCHEMA staging; CREATE TABLE kept (n INT) WITH (retain = '1 hour')")
    db.execute(";".join(f"CREATE VIEW v{n} AS SELECT n FROM kept" for n in range(names)))
    db.execute("CREATE VIEW staging.v0 AS SELECT 1")
    [(then,)] = db.execute("SELECT current_tick()")
    for n in range(102):
        db.execute(f"DROP VIEW staging.v{n % names}")
        db.execute(f"CREATE VIEW staging.v{(n + 1) % names} AS SELECT 1")
    db.execute("DROP VIEW staging.v0; CREATE TEMP TABLE scratch (n INT); SET search_path = staging, public")
    assert db.execute(f"SELECT * FROM kept AS OF {then}").fetchall() == []
    with pytest.raises(errors.SnapshotTooOld):
        db.execute(f"SELECT * FROM v0 AS OF {then}")
