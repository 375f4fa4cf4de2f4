"""A PostgreSQL source against a real server: what arrives, and what happens when the upstream changes or is lost."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Subscriber, deltrie, eventually, require
from harness.upstream import PASSWORD, Upstream, unprivileged

ALONE = ["--copies", 1]
# It is stored apart from its row, and so is not sent again by an update that leaves it alone.
LARGE = "(SELECT string_agg(md5(i || '{}'), '') FROM generate_series(1, 300) i)"


@pytest.fixture(params=[15, 18])
def either(request):
    with Upstream(request.param) as upstream:
        yield upstream


@pytest.fixture
def upstream():
    with Upstream() as upstream:
        yield upstream


@pytest.fixture
def node(cluster):
    yield cluster[0]
    cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")
    cluster[0].sql("DROP SECRET IF EXISTS url")


def follow(node, upstream, setup, published="FOR ALL TABLES"):
    upstream.sql(f"{setup}; CREATE PUBLICATION p {published}")
    node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'p')")


def texts(connection, query):
    """The rows as they are printed, in order."""
    result = connection.execute(query, prepare=False).pgresult
    return sorted((tuple(result.get_value(r, c) for c in range(result.nfields)) for r in range(result.ntuples)), key=repr)


def converge(node, upstream, *tables):
    def equal(table):
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            return texts(ours, f"SELECT * FROM shop.{table}") == texts(theirs, f"SELECT * FROM {table}")

    with node.connect() as ours, upstream.connect() as theirs:
        for table in tables:
            try:
                eventually(lambda table=table: equal(table), 30)
            except AssertionError:
                assert texts(ours, f"SELECT * FROM shop.{table}") == texts(theirs, f"SELECT * FROM {table}"), state(node)


def state(node):
    return node.sql("SELECT state, error FROM system.sources WHERE name = 'shop'")


def error_in_state(node, wanted):
    (found,) = eventually(lambda: [row for row in state(node) if row[0] == wanted], what=wanted)
    return found[1] or ""


def refusal(node, statement):
    with pytest.raises(psycopg.Error) as raised:
        node.sql(statement)
    return str(raised.value)


def slots(upstream):
    return upstream.sql("SELECT slot_name, confirmed_flush_lsn::text FROM pg_replication_slots")


def test_every_type_arrives_alike_in_the_snapshot_and_in_the_log(node, either):
    columns = {
        "smallint": "-32768", "bigint": "9223372036854775807", "real": "'NaN'", "double precision": "0.1 + 0.2::float8",
        "numeric": "1.500", "numeric(8, 2)": "-12.3", "boolean": "true", "text": r"E'tab\tline\nback\\N é'",
        "varchar(5)": "'ab '", "char(2)": "'ab'", "bytea": r"'\x00ff5c'", "uuid": "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'",
        "date": "'2024-02-29'", "time": "'24:00'", "timestamp": "'1999-12-31 23:59:59.999999'",
        "timestamptz": "'2024-03-10 02:30+05:45'", "interval": "'1 mon -2 days 03:00:00.5'", "jsonb": """'{"b": [1], "a": null}'""",
        "json": """'{"b" : 1}'""", "int[]": "'{1,NULL}'", "text[]": """'{"a b",c}'""", "point": "'(1,2)'", "mood": "'sad'",
        "int4range": "'[1,5)'", "price": "9.99",
    }  # fmt: skip
    definitions = ", ".join(f"c{index} {name}" for index, name in enumerate(columns))
    insert = f"INSERT INTO t VALUES (%d, {', '.join(columns.values())}); INSERT INTO t VALUES (%d)"
    either.sql("CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN price AS numeric(6, 2)")
    either.sql("ALTER ROLE postgres SET extra_float_digits = -3; ALTER ROLE postgres SET bytea_output = escape")
    follow(node, either, f"CREATE TABLE t (id int PRIMARY KEY, {definitions}); {insert % (1, 2)}")
    assert node.sql("SELECT count(*) FROM shop.t") == [(2,)]
    either.sql(insert % (3, 4) + "; ALTER ROLE postgres RESET ALL")
    converge(node, either, "t")
    with node.connect() as ours:
        types = [column.type_display for column in ours.execute("SELECT c1, c5, c15, c17, c24 FROM shop.t").description]
    assert types == ["int8", "numeric(8,2)", "timestamptz", "jsonb", "numeric(6,2)"]


def test_stored_types_that_the_upstream_has_printed_are_keys_and_groups(node, either):
    rows = "INSERT INTO t VALUES ('[1,2]', '9', '[1.0,2)'), ('[4,5)', '$9.00', '[1,2)')"
    follow(node, either, f"CREATE TABLE t (id int4range PRIMARY KEY, fee money, span numrange); {rows}")
    assert node.sql("SELECT fee, count(DISTINCT id) FROM shop.t GROUP BY fee") == [("$9.00", 2)]
    assert node.sql("SELECT fee FROM shop.t UNION SELECT fee FROM shop.t UNION SELECT fee FROM shop.t") == [("$9.00",)]
    levels = "WITH RECURSIVE r AS (SELECT fee FROM shop.t UNION SELECT {} FROM r) SELECT fee FROM r"
    assert node.sql(levels.format("fee")) == [("$9.00",)]
    for query in ["SELECT fee FROM shop.t UNION SELECT '9'", "SELECT DISTINCT span FROM shop.t", levels.format("'9'")]:
        with pytest.raises(psycopg.errors.UndefinedFunction):
            node.sql(query)


def test_keys_may_change_and_tables_may_lack_one(node, either):
    follow(
        node,
        either,
        """CREATE TABLE keyed (a int, b char(4), v text, PRIMARY KEY (b, a));
        CREATE TABLE bag (a int, v float8); ALTER TABLE bag REPLICA IDENTITY FULL;
        CREATE TABLE appended (a int);
        CREATE TABLE swapped (a int PRIMARY KEY DEFERRABLE, v int); ALTER TABLE swapped REPLICA IDENTITY FULL;
        CREATE TABLE indexed (a int PRIMARY KEY, u int NOT NULL UNIQUE);
        ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_u_key;
        INSERT INTO keyed SELECT i, 'four', 'v' FROM generate_series(1, 5) i;
        INSERT INTO bag VALUES (1, NULL), (1, NULL), (2, 'NaN'), (3, 0.1);
        INSERT INTO swapped VALUES (1, 1), (2, 2); INSERT INTO indexed VALUES (1, 1), (2, 2)""",
        "FOR TABLE keyed, bag, appended, swapped, indexed",
    )
    either.sql(
        """UPDATE keyed SET a = a + 10 WHERE a > 3; UPDATE keyed SET a = 4, v = 'back' WHERE a = 14; DELETE FROM keyed WHERE a = 1;
        DELETE FROM bag WHERE ctid = '(0,1)'; UPDATE bag SET a = a + 1; INSERT INTO appended VALUES (1), (1);
        UPDATE swapped SET a = 3 - a; UPDATE indexed SET a = a + 5; DELETE FROM indexed WHERE u = 1"""
    )
    converge(node, either, "keyed", "bag", "appended", "swapped", "indexed")
    either.sql("INSERT INTO bag VALUES (7, 7); TRUNCATE keyed, bag; INSERT INTO keyed VALUES (2, 'four', 'after')")
    converge(node, either, "keyed", "bag")


def test_rows_expire_in_the_tables_that_have_the_columns_and_come_back_when_renewed(start_cluster, upstream):
    cluster = start_cluster(nodes=1, flags=ALONE)
    node = cluster[0]
    upstream.sql(
        f"""CREATE TABLE visits (id int PRIMARY KEY, seen timestamptz, n int, page text); CREATE TABLE pages (id int PRIMARY KEY);
        INSERT INTO visits VALUES (1, '2001-01-01', 0, {LARGE.format("a")}), (2, '2001-01-01', 0, 'short'), (3, now(), 0, '');
        INSERT INTO pages VALUES (1); CREATE PUBLICATION p FOR TABLE visits, pages"""
    )
    create = f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'p', expires_at = '{{}}')"
    assert "no published table has the columns" in refusal(node, create.format("never_seen"))
    assert "a timestamp or a date is needed" in refusal(node, create.format("n"))
    node.sql(create.format("seen + INTERVAL ''1 day''"))
    assert "can't be changed" in refusal(node, "ALTER SOURCE shop SET (expires_at = 'seen')")
    eventually(lambda: node.sql("SELECT id FROM shop.visits") == [(3,)])

    upstream.sql("UPDATE visits SET n = 1; UPDATE visits SET n = 2; UPDATE visits SET seen = now() WHERE id = 2")
    eventually(lambda: node.sql("SELECT id, n FROM shop.visits ORDER BY id") == [(2, 2), (3, 2)])
    assert "lacks a large value" not in cluster.logs(1000)
    upstream.sql("UPDATE visits SET n = 3; UPDATE visits SET seen = now() WHERE id = 1")
    converge(node, upstream, "visits", "pages")
    assert "lacks a large value" in cluster.logs(1000)


def test_a_change_to_a_row_that_has_expired_leaves_no_negative_one_in_a_table_without_a_key(node, upstream):
    upstream.sql(
        """CREATE TABLE t (seen timestamptz, n int, note text); ALTER TABLE t REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR TABLE t;
        INSERT INTO t VALUES ('2001-01-01', 1), ('2001-01-01', 1), ('2001-01-01', 2), ('2100-01-01', 3), ('2100-01-01', 4)"""
    )
    node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'p', expires_at = 'seen')")
    eventually(lambda: len(node.sql("SELECT n FROM shop.t")) == 2)
    with Subscriber(node, "SELECT n FROM shop.t") as subscriber:
        subscriber.next()
        upstream.sql("DELETE FROM t WHERE n IN (1, 3); UPDATE t SET seen = '2100-01-01', n = 5 WHERE n = 2")
        while not (changes := subscriber.next()):
            pass
    assert changes == {(3,): -1, (5,): 1}


def test_a_row_of_the_snapshot_is_printed_as_its_retraction_is(node, upstream):
    upstream.sql("CREATE TEXT SEARCH CONFIGURATION own (COPY = simple)")
    follow(node, upstream, "CREATE TABLE t (r regconfig); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES ('own')")
    upstream.sql("DELETE FROM t")
    converge(node, upstream, "t")


def test_large_values_outlast_updates_that_leave_them_alone(cluster, node, either):
    def new_snapshots():
        return sum(each.log().count("new snapshot") for each in cluster.nodes)

    large, before = [LARGE.format(salt) for salt in "abc"], new_snapshots()
    follow(
        node,
        either,
        f"""CREATE TABLE t (id numeric PRIMARY KEY, n int, x text, y text);
        CREATE TABLE bag (n int, x text); ALTER TABLE bag REPLICA IDENTITY FULL;
        INSERT INTO t VALUES (1, 0, {large[0]}, {large[1]}), (2, 0, {large[1]}, NULL); INSERT INTO bag VALUES (0, {large[0]})""",
    )
    either.sql("UPDATE t SET n = 1; UPDATE bag SET n = 1")
    either.sql(
        f"""UPDATE t SET id = 3 WHERE id = 1; UPDATE t SET y = {large[2]} WHERE id = 3; UPDATE t SET id = 1 WHERE id = 2;
        INSERT INTO t VALUES (2, 0, {large[2]}, 'small'); UPDATE t SET n = n + 1; UPDATE t SET n = n + 1"""
    )
    converge(node, either, "t", "bag")
    assert new_snapshots() == before


def test_a_publication_may_choose_rows_columns_and_partitions(node, either):
    follow(
        node,
        either,
        """CREATE TABLE some_of (id int PRIMARY KEY, shown int, hidden int);
        CREATE TABLE whole (id int PRIMARY KEY) PARTITION BY HASH (id);
        CREATE TABLE w0 PARTITION OF whole FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE w1 PARTITION OF whole FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        CREATE SCHEMA other; CREATE TABLE other.whole ("Odd ""name" int);
        INSERT INTO some_of VALUES (1, 1, 1), (20, 2, 2); INSERT INTO whole SELECT generate_series(1, 9);
        INSERT INTO other.whole VALUES (7)""",
        "FOR TABLE some_of (id, shown) WHERE (id > 10), whole, other.whole WITH (publish_via_partition_root)",
    )
    assert node.sql('SELECT "Odd ""name" FROM shop.other_whole') == [(7,)]
    either.sql("UPDATE some_of SET id = 30 - id; INSERT INTO some_of VALUES (40, 4, 4); UPDATE whole SET id = id + 100")
    converge(node, either, "whole")
    assert node.sql("SELECT * FROM shop.some_of ORDER BY id") == [(29, 1), (40, 4)]
    either.sql("TRUNCATE w0")
    converge(node, either, "whole")


PARTITIONED = """CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (100); INSERT INTO t VALUES (1), (2)"""


def test_a_column_added_to_a_partitioned_table_has_its_default_in_older_rows(node, either):
    follow(node, either, PARTITIONED, "FOR TABLE t WITH (publish_via_partition_root)")
    either.sql("INSERT INTO t VALUES (3); ALTER TABLE t ADD n int DEFAULT 7; INSERT INTO t VALUES (4, 8)")
    converge(node, either, "t")


def test_an_added_column_may_have_a_default_of_any_type(node, either):
    follow(node, either, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    either.sql(
        """INSERT INTO t VALUES (2); ALTER TABLE t ADD c char(4) DEFAULT 'x', ADD s text DEFAULT 'y ', ADD e text DEFAULT '',
        ADD a int[] DEFAULT '{1,2}', ADD b box DEFAULT '(1,1),(0,0)'; INSERT INTO t VALUES (3)"""
    )
    eventually(lambda: node.sql("SELECT count(*) FROM shop.t") == [(3,)])
    assert node.sql("SELECT DISTINCT c = 'x', s, e, a, b FROM shop.t") == [(True, "y ", "", [1, 2], "(1,1),(0,0)")]


@pytest.mark.parametrize(("via_root", "table"), [(True, "t"), (False, "part")])
def test_a_partition_may_change_while_it_is_briefly_detached(node, upstream, via_root, table):
    follow(node, upstream, PARTITIONED, f"FOR TABLE t WITH (publish_via_partition_root = {via_root})")
    upstream.sql(
        """ALTER TABLE t DETACH PARTITION part; INSERT INTO part VALUES (3);
        ALTER TABLE t ATTACH PARTITION part FOR VALUES FROM (0) TO (100)"""
    )
    converge(node, upstream, table)


def test_rows_may_share_a_key_while_it_is_briefly_dropped(node, upstream):
    setup = "CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1), (2), (3)"
    follow(node, upstream, setup)
    upstream.sql("ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET id = id + 1; ALTER TABLE t ADD PRIMARY KEY (id)")
    converge(node, upstream, "t")


@pytest.mark.parametrize("other", ["text", "int"])
def test_a_table_may_change_while_it_is_briefly_unlogged(node, upstream, other):
    follow(node, upstream, f"CREATE TABLE t (id int PRIMARY KEY, other {other}); CREATE TABLE done (id int)")
    upstream.sql("ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (1); ALTER TABLE t SET LOGGED; INSERT INTO done VALUES (1)")
    converge(node, upstream, "done")
    assert node.sql("SELECT id FROM shop.t") == [(1,)]


def test_a_transaction_larger_than_memory_takes_effect_at_one_time(start_cluster, upstream):
    node = start_cluster(nodes=1, flags=[*ALONE, "--memory", "512MiB"])[0]
    large = LARGE.format("")
    follow(node, upstream, "CREATE TABLE a (id int PRIMARY KEY, n int, x text); CREATE TABLE b (n int)")
    upstream.sql(
        f"""INSERT INTO a VALUES (0, 0, {large});
        INSERT INTO a SELECT i, 0, repeat(md5(i::text), 200) FROM generate_series(1, 100000) i;
        UPDATE a SET n = 1 WHERE id = 0; INSERT INTO b VALUES (1)"""
    )
    seen = set()

    def has_arrived():
        seen.update(node.sql("SELECT (SELECT count(*) FROM shop.a), (SELECT count(*) FROM shop.b)"))
        return (100001, 1) in seen

    eventually(has_arrived, 240)
    assert seen <= {(0, 0), (100001, 1)}
    assert node.sql("SELECT n, length(x) FROM shop.a WHERE id = 0") == [(1, 9600)]


def test_added_columns_arrive_with_their_values_in_older_rows(node, either):
    follow(
        node,
        either,
        """CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE bag (n int); ALTER TABLE bag REPLICA IDENTITY FULL;
        INSERT INTO t VALUES (1), (2); INSERT INTO bag VALUES (1), (2)""",
    )
    node.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(id) AS sum FROM shop.t")
    either.sql("INSERT INTO t VALUES (3); ALTER TABLE t ADD a text, ADD b int DEFAULT 7; INSERT INTO t VALUES (4, 'x', 8)")
    either.sql("ALTER TABLE bag ADD c text NOT NULL DEFAULT 'it''s'; DELETE FROM bag WHERE n = 1")
    converge(node, either, "t", "bag")
    either.sql("ALTER TABLE t ADD r float8 DEFAULT random()")
    converge(node, either, "t")
    either.sql("INSERT INTO t VALUES (5)")
    eventually(lambda: node.sql("SELECT * FROM total") == [(15,)])


def test_an_enum_keeps_its_order_and_gets_new_labels(node, either):
    follow(
        node,
        either,
        """CREATE TYPE size AS ENUM ('small', 'large'); CREATE TABLE t (s size PRIMARY KEY, more size[]);
        INSERT INTO t VALUES ('large', '{small}'), ('small', NULL)""",
    )
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT s, count(*) FROM shop.t GROUP BY s")
    assert node.sql("SELECT min(s), max(s) FROM v") == [("small", "large")]
    either.sql("ALTER TYPE size ADD VALUE 'tiny' BEFORE 'small'; ALTER TYPE size ADD VALUE 'huge'")
    either.sql("INSERT INTO t VALUES ('tiny', '{huge}'), ('huge', '{}')")
    converge(node, either, "t")
    assert node.sql("SELECT min(s), max(s) FROM v") == [("tiny", "huge")]
    either.sql("ALTER TYPE size RENAME VALUE 'huge' TO 'vast'")
    converge(node, either, "t")
    node.sql("DROP MATERIALIZED VIEW v")
    node.sql("DROP SOURCE shop")


def test_a_rewrite_that_the_log_does_not_show_is_copied_again_before_any_later_commit_shows(node, upstream):
    follow(node, upstream, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE TABLE marks (m int)")
    for count in range(1, 4):
        upstream.sql("ALTER TABLE t ALTER n TYPE int USING n + 1; INSERT INTO marks VALUES (1)")
        query = f"SELECT n FROM shop.t WHERE (SELECT count(*) FROM shop.marks) = {count}"
        assert eventually(lambda query=query: node.sql(query)) == [(count,)]


@pytest.mark.parametrize(
    "change, reason",
    [
        ("ALTER PUBLICATION p DROP TABLE t", "publication"),
        ("DROP TABLE t", "was dropped"),
        ("INSERT INTO t VALUES (2, 'NaN')", "NaN"),
    ],
)
def test_a_change_that_no_copy_can_mend_stops_that_table_and_its_views(node, upstream, change, reason):
    setup = "CREATE TABLE t (id int PRIMARY KEY, n numeric(4, 1)); CREATE TABLE other (n int); INSERT INTO t VALUES (1, 1)"
    follow(node, upstream, setup, "FOR TABLE t, other")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t")
    upstream.sql(change)
    assert reason in error_in_state(node, "degraded")
    for query in ["SELECT * FROM shop.t", "SELECT * FROM shop.t WHERE id = 1", "SELECT * FROM v"]:
        assert reason in refusal(node, query)
    assert "Source shop has stopped a table" in [what for (what,) in node.sql("SELECT what FROM system.findings")]
    upstream.sql("INSERT INTO other VALUES (1)")
    converge(node, upstream, "other")

    node.sql("DROP TABLE shop.t CASCADE")
    upstream.sql("DROP TABLE IF EXISTS t; CREATE TABLE t (x text); INSERT INTO t VALUES ('x'); ALTER PUBLICATION p ADD TABLE t")
    node.sql("ALTER SOURCE shop RELOAD")
    assert node.sql("SELECT * FROM shop.t") == [("x",)]


def test_the_slot_advances_while_our_tables_are_idle_and_goes_with_the_source(node, upstream):
    follow(node, upstream, "CREATE TABLE t (n int); CREATE TABLE busy (n int)", "FOR TABLE t")
    upstream.sql("INSERT INTO busy SELECT generate_series(1, 10000)")
    ((end,),) = upstream.sql("SELECT pg_current_wal_flush_lsn()::text")
    eventually(lambda: upstream.sql("SELECT confirmed_flush_lsn >= %s::pg_lsn FROM pg_replication_slots", [end]) == [(True,)])
    eventually(lambda: node.sql("SELECT state, lag_ms FROM system.sources") == [("running", 0)])

    node.sql("CREATE VIEW v AS SELECT * FROM shop.t")
    assert "CASCADE" in refusal(node, "DROP SOURCE shop")
    assert len(slots(upstream)) == 1
    node.sql("DROP SOURCE shop CASCADE")
    assert slots(upstream) == []
    assert "does not exist" in refusal(node, "SELECT * FROM shop.t")


def test_a_paused_source_goes_on_where_it_was(node, upstream):
    follow(node, upstream, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    node.sql("ALTER SOURCE shop PAUSE")
    upstream.sql("INSERT INTO t VALUES (2)")
    error_in_state(node, "paused")
    assert node.sql("SELECT * FROM shop.t") == [(1,)]
    node.sql("ALTER SOURCE shop RESUME")
    converge(node, upstream, "t")


def lose_slot(upstream):
    upstream.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    upstream.sql("INSERT INTO t VALUES (3)")


def advance_slot(upstream):
    upstream.sql("INSERT INTO t VALUES (3)")
    upstream.sql("SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots")


def put_disk_back(upstream):
    upstream.crash()
    upstream.put_copy_back()
    upstream.start()


def put_disk_back_and_go_on(upstream):
    put_disk_back(upstream)
    upstream.sql("INSERT INTO t VALUES (3)")
    upstream.sql("INSERT INTO t SELECT generate_series(4, 20000)")


@pytest.mark.parametrize(
    "loss, words",
    [(lose_slot, "is gone"), (advance_slot, "past the position"), (put_disk_back, "restored"), (put_disk_back_and_go_on, "restored")],
)
def test_a_lost_slot_or_a_restored_upstream_stops_the_source_until_it_is_reloaded(node, upstream, loss, words):
    follow(node, upstream, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t")
    upstream.crash()
    upstream.copy_disk()
    assert "PostgreSQL" in error_in_state(node, "retrying")
    upstream.start()
    upstream.sql("INSERT INTO t VALUES (2)")
    converge(node, upstream, "t")
    node.sql("ALTER SOURCE shop PAUSE")
    eventually(lambda: upstream.sql("SELECT active FROM pg_replication_slots") == [(False,)])
    loss(upstream)
    node.sql("ALTER SOURCE shop RESUME")
    assert words in error_in_state(node, "stopped")
    assert node.sql("SELECT * FROM v") == [(2,)]

    node.sql("ALTER SOURCE shop RELOAD")
    assert node.sql("SELECT * FROM v") == upstream.sql("SELECT count(*) FROM t")
    upstream.sql("INSERT INTO t VALUES (0)")
    converge(node, upstream, "t")


def test_a_source_from_a_backup_still_knows_the_log_that_it_read(upstream, start_cluster, tmp_path):
    node = start_cluster("original", nodes=1, flags=ALONE)[0]
    follow(node, upstream, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    upstream.crash()
    upstream.copy_disk()
    upstream.start()
    upstream.sql("INSERT INTO t VALUES (2)")
    converge(node, upstream, "t")
    assert deltrie("backup", tmp_path / "backup", "--at", node.address).returncode == 0
    node.kill()
    put_disk_back_and_go_on(upstream)
    restored = start_cluster("restored", nodes=1, flags=ALONE)[0]
    assert deltrie("restore", tmp_path / "backup", "--at", restored.address).returncode == 0
    restored.sql(f"ALTER SOURCE shop SET (connection = '{upstream.url}')")
    restored.sql("ALTER SOURCE shop RESUME")
    assert "restored or replaced" in error_in_state(restored, "stopped")
    assert restored.sql("SELECT n FROM shop.t ORDER BY n") == [(1,), (2,)]


def test_a_source_goes_on_across_a_promotion(node, either):
    follow(node, either, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    for value in [2, 3]:
        either.crash()
        (either.folder / "data/standby.signal").touch()
        either.start()
        if either.sql("SELECT current_setting('server_version_num')::int >= 160000") == [(True,)]:
            # It follows the standby, and so is not disconnected by the promotion.
            eventually(lambda: either.sql("SELECT active FROM pg_replication_slots") == [(True,)])
        either.sql("SELECT pg_promote()")
        either.sql(f"INSERT INTO t VALUES ({value})")
        converge(node, either, "t")


def test_a_source_that_waits_for_its_snapshot_can_be_dropped(node, upstream):
    upstream.sql("CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t")
    create = f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'p')"
    with upstream.connect(autocommit=False) as writer, ThreadPoolExecutor() as pool:
        writer.execute("INSERT INTO t VALUES (1)")
        creating = pool.submit(refusal, node, create)
        error_in_state(node, "snapshotting")
        node.sql("DROP SOURCE shop")
        assert "before it had its snapshot" in creating.result()
    assert slots(upstream) == []


def test_tls_is_used_and_checked_as_the_connection_string_says(node, upstream):
    require("openssl")
    for name in ["server", "stranger"]:
        make = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=db", "-keyout", f"{name}.key"]
        make += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE", "-out", f"{name}.crt"]
        subprocess.run([*unprivileged(), *make], cwd=upstream.folder, check=True, capture_output=True)
    upstream.crash()
    upstream.settings |= {"ssl": "on", "ssl_cert_file": "../server.crt", "ssl_key_file": "../server.key"}
    upstream.start()
    upstream.sql("CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t")
    url = f"{upstream.url}?sslmode=verify-full&application_name=ours&sslrootcert={upstream.folder}/%s.crt"
    create = f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', publication = 'p')"
    assert "certificate" in refusal(node, create % "stranger")
    node.sql(create % "server")
    upstream.sql("INSERT INTO t VALUES (1)")
    converge(node, upstream, "t")
    query = "SELECT DISTINCT backend_type, ssl FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name = 'ours'"
    assert sorted(upstream.sql(query)) == [("client backend", True), ("walsender", True)]


def test_a_mistake_fails_at_create_says_what_to_do_and_leaves_nothing(node, upstream):
    upstream.sql(
        """CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION nothing;
        CREATE PUBLICATION inserts FOR TABLE t WITH (publish = 'insert');
        CREATE USER plain PASSWORD 'word-1'; CREATE USER blind REPLICATION PASSWORD 'word-1'"""
    )
    url, port = upstream.url, upstream.ports.first
    with Upstream(wal_level="replica") as physical:
        for connection, publication, words in [
            (url.replace(str(port), str(port + 1)), "p", "Check the host"),
            (url.replace(PASSWORD, PASSWORD + "x"), "p", "password authentication failed"),
            (url + "x", "p", 'database "postgresx" does not exist'),
            (url + "?sslmode=require", "p", "TLS"),
            (f"password={PASSWORD} nonsense", "p", "can't be read"),
            (url, "q", "CREATE PUBLICATION"),
            (url, "nothing", "ADD TABLE"),
            (url, "inserts", "SET (publish"),
            (url.replace(f"postgres:{PASSWORD}", "plain:word-1"), "p", "ALTER ROLE ... REPLICATION"),
            (url.replace(f"postgres:{PASSWORD}", "blind:word-1"), "p", "needs SELECT"),
            (physical.url, "p", "wal_level = logical"),
        ]:
            said = refusal(node, f"CREATE SOURCE shop FROM POSTGRES (connection = '{connection}', publication = '{publication}')")
            assert words in said and PASSWORD not in said
    assert "no option slot" in refusal(node, f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', slot = 's')")
    assert PASSWORD not in refusal(node, f"CREATE SOURCE shop FROM POSTGRES (connection '{url}')")
    assert state(node) == slots(upstream) == []


def test_only_its_source_changes_a_table(node, upstream):
    follow(node, upstream, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    for statement in [
        "INSERT INTO shop.t VALUES (2)", "UPDATE shop.t SET id = 2 WHERE id = 1", "DELETE FROM shop.t", "TRUNCATE shop.t",
        "COPY shop.t FROM STDIN", "DROP TABLE shop.t", "DROP SCHEMA shop CASCADE",
    ]:  # fmt: skip
        with node.connect() as connection:
            assert b"source" in connection.pgconn.exec_(statement.encode()).error_message
    assert node.sql("SELECT * FROM shop.t") == [(1,)]


def test_secrets_are_for_administrators_and_never_show(start_cluster, upstream, tmp_path):
    assert deltrie("credentials", "--dir", tmp_path / "credentials").returncode == 0
    cluster = start_cluster(nodes=1, flags=ALONE, credentials=tmp_path / "credentials")
    node = cluster[0]
    upstream.sql("CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
    create = "CREATE SOURCE shop FROM POSTGRES (connection = SECRET url, publication = 'p')"
    node.sql(f"CREATE SECRET url AS '{upstream.url}'")
    node.sql("CREATE USER writer PASSWORD 'word-1'; GRANT WRITE TO writer")
    with node.connect(user="writer", password="word-1") as writer:
        for statement in [create, "CREATE SECRET mine AS 'x'", "ALTER SECRET url AS 'x'", "DROP SECRET url"]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                writer.execute(statement)
    node.sql(create)
    node.sql(f"CREATE SOURCE inline FROM POSTGRES (connection = '{upstream.url}', publication = 'p')")
    assert "source shop depends on it" in refusal(node, "DROP SECRET url")

    node.sql(f"ALTER SECRET url AS '{upstream.url.replace(PASSWORD, PASSWORD + '-2')}'")
    assert "password authentication failed" in error_in_state(node, "retrying")
    at = ["--at", node.address, "--credentials", tmp_path / "credentials"]
    for command in ["dump", "backup"]:
        done = deltrie(command, tmp_path / "out" / command, *at)
        assert done.returncode == 0, done.stderr
    shown = [node.log(), node.http("/status"), node.http("/metrics"), node.http("/console/facts"), refusal(node, f"EXPLAIN {create}")]
    shown += [path.read_text(errors="replace") for path in (tmp_path / "out").rglob("*") if path.is_file()]
    assert not [text for text in shown if PASSWORD in text]

    upstream.sql(f"INSERT INTO t VALUES (2); ALTER ROLE postgres PASSWORD '{PASSWORD}-2'")
    eventually(lambda: node.sql("SELECT count(*) FROM shop.t") == [(2,)])


def test_a_restored_source_is_paused_and_leaves_the_originals_slot_alone(start_cluster, upstream, tmp_path):
    credentials = tmp_path / "credentials"
    assert deltrie("credentials", "--dir", credentials).returncode == 0
    original = start_cluster("original", nodes=1, flags=ALONE, credentials=credentials)[0]
    follow(original, upstream, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    assert deltrie("backup", tmp_path / "backup", "--at", original.address, "--credentials", credentials).returncode == 0

    def restored(name):
        node = start_cluster(name, nodes=1, flags=ALONE, credentials=credentials)[0]
        done = deltrie("restore", tmp_path / "backup", "--at", node.address, "--credentials", credentials)
        assert done.returncode == 0 and "RESUME" in done.stderr, done.stderr
        assert state(node) == [("paused", None)] and node.sql("SELECT * FROM shop.t") == [(1,)]
        return node

    trial = restored("trial")
    trial.sql("ALTER SOURCE shop RESUME")
    assert "the original still uses" in error_in_state(trial, "stopped")
    trial.sql("ALTER SOURCE shop RELOAD")
    upstream.sql("INSERT INTO t VALUES (2)")
    converge(trial, upstream, "t")
    trial.sql("DROP SOURCE shop")
    restored("dropped").sql("DROP SOURCE shop")
    assert len(slots(upstream)) == 1
    converge(original, upstream, "t")

    original.sql("ALTER SOURCE shop PAUSE")
    assert deltrie("backup", tmp_path / "backup", "--at", original.address, "--credentials", credentials).returncode == 0
    upstream.sql("INSERT INTO t VALUES (3)")
    successor = start_cluster("successor", nodes=1, flags=ALONE, credentials=credentials)[0]
    assert deltrie("restore", tmp_path / "backup", "--at", successor.address, "--credentials", credentials).returncode == 0
    successor.sql("ALTER SOURCE shop RESUME")
    converge(successor, upstream, "t")
