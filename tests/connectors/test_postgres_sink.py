"""A sink into PostgreSQL keeps its columns, destroys nothing that it was not told to, and refuses what it can't deliver."""

# ruff: noqa: F811
import contextlib
import time

import psycopg
import pytest
from harness import deltrie, eventually
from harness.postgres_sink import create, delivered, node, server  # noqa: F401
from harness.sinks import failure, wait_delivered
from harness.upstream import PASSWORD, Upstream


def resumed_from_backup(start_cluster, node, server, folder):
    restored = start_cluster("restored", workers=1)[0]
    for command, at in [("backup", node), ("restore", restored)]:
        done = deltrie(command, folder / "backup", "--at", at.address)
        assert done.returncode == 0, done.stderr
    node.sql("DROP SINK s")
    restored.sql(f"ALTER SINK s SET (connection = '{server.url}')")
    restored.sql("ALTER SINK s RESUME")
    return restored


def test_it_deletes_rows_or_takes_anothers_table_only_if_it_is_told_to(node, server):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    server.sql("CREATE TABLE t AS SELECT 7 AS id; CREATE TABLE other AS SELECT 8 AS id")
    with pytest.raises(psycopg.errors.ObjectInUse, match="has rows"):
        create(node, server)
    create(node, server, ", replace = true")
    assert delivered(node, server) == [(1,)]
    with pytest.raises(psycopg.errors.ObjectInUse, match='belongs to sink "s"'):
        create(node, server, name="second")
    with pytest.raises(psycopg.errors.ObjectInUse, match="has rows"):
        node.sql("ALTER SINK s SET (table = 'other')")

    server.sql("DROP TABLE t; ALTER TABLE other RENAME TO t")
    eventually(lambda: "has rows" in failure(node))
    assert server.sql("SELECT * FROM t") == [(8,)]
    node.sql("ALTER SINK s SET (replace = true)")
    assert delivered(node, server) == [(1,)]


def test_leave_to_replace_a_table_holds_once_and_on_one_server(node, server):
    with contextlib.closing(Upstream()) as twin:
        for side, id in [(node, 1), (server, 7), (twin, 7)]:
            side.sql(f"CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES ({id})")
        node.sql(f"CREATE SECRET url AS '{server.url}'")
        node.sql("CREATE SINK s FROM t INTO POSTGRES (connection = SECRET url, table = 't', replace = true)")
        assert delivered(node, server) == [(1,)]
        server.sql("DELETE FROM deltrie_sinks")
        eventually(lambda: "has rows" in failure(node))
        node.sql("ALTER SINK s PAUSE")
        node.sql("ALTER SINK s SET (replace = true)")
        node.sql(f"ALTER SECRET url AS '{twin.url}'")
        eventually(lambda: not node.sql("SELECT name FROM system.sinks WHERE nodes <> ''"))
        node.sql("ALTER SINK s RESUME")
        eventually(lambda: "has rows" in failure(node))
        assert twin.sql("SELECT * FROM t") == [(7,)]


def test_a_column_that_would_round_or_cut_is_refused(node, server):
    server.sql("CREATE DOMAIN cents AS NUMERIC(12, 2)")
    for ours, theirs in [
        ("DECIMAL(9, 3)", "NUMERIC(12, 2)"),
        ("NUMERIC", "cents"),
        ("FLOAT8[]", "FLOAT4[]"),
        ("BIGINT", "FLOAT8"),
        ("TIMESTAMPTZ", "TIMESTAMPTZ(0)"),
        ("TIMESTAMP", "DATE"),
        ("TEXT", "NAME"),
        ("TIMETZ", "TIME"),
        ("INTERVAL(3)", "INTERVAL HOUR"),
        ("NUMERIC(78, 2)", "NUMERIC(78, 1)"),
        ("TSTZRANGE", "DATERANGE"),
        ("TSMULTIRANGE", "DATEMULTIRANGE"),
    ]:
        for side, column in [(node, ours), (server, theirs)]:
            side.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, v {column})")
        with pytest.raises(psycopg.errors.DatatypeMismatch, match="would round or cut"):
            create(node, server)


def test_a_column_of_the_very_same_type_is_accepted(node, server):
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY, wei NUMERIC(78, 0), span INTERVAL(3))")
    node.sql("INSERT INTO t VALUES (1, 5, '5.125 seconds')")
    create(node, server)
    assert delivered(node, server) == node.sql("SELECT * FROM t")


def test_a_text_may_be_spelled_anew_by_its_column_but_not_cut(node, server):
    for theirs, kept, cut in [
        ("DATE", "2024-01-01T00:00", "2024-01-01 12:30"),
        ("DATE[]", "{20240101}", "{2024-01-01T12:30}"),
        ("TIME", "12:30", "2024-01-01 12:30"),
        ("TIME", "12:30Z", "12:30-02"),
        ("TIMESTAMP", "2024-01-01T12:30:00Z", "2024-01-01 12:30+02"),
        ("TIMESTAMPTZ", "2024-01-01 12:30:00.123456000+02", "2024-01-01 12:30:00.123456789"),
        ("VARCHAR(3)", "ab ", "ab    "),
    ]:
        server.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, v {theirs})")
        node.sql(f"CREATE TABLE t (id INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, '{kept}')")
        create(node, server)
        wait_delivered(node)
        node.sql(f"INSERT INTO t VALUES (2, '{cut}')")
        assert f"would round or cut {cut}" in failure(node)
        assert server.sql("SELECT id FROM t") == [(1,)]
        node.sql("DROP SINK s")
        node.sql("DROP TABLE t")


def test_so_may_a_value_of_another_type_that_is_read_as_a_time(node, server):
    node.sql("CREATE TYPE moment AS ENUM ('2024-01-01', '2024-01-01 12:30')")
    for ours, theirs, kept, cut in [
        ("JSONB", "DATE", '"2024-01-01"', '"2024-01-01 12:30"'),
        ("CITEXT", "TIMESTAMP", "2024-01-01T12:30Z", "2024-01-01 12:30+02"),
        ("moment", "DATE", "2024-01-01", "2024-01-01 12:30"),
        ("NUMERIC", "INTERVAL", "1.1234560", "1.1234567"),
    ]:
        server.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, v {theirs})")
        node.sql(f"CREATE TABLE t (id INT PRIMARY KEY, v {ours}); INSERT INTO t VALUES (1, '{kept}')")
        create(node, server)
        wait_delivered(node)
        node.sql(f"INSERT INTO t VALUES (2, '{cut}')")
        assert f"would round or cut {cut}" in failure(node)
        assert server.sql("SELECT id FROM t") == [(1,)]
        node.sql("DROP SINK s")
        node.sql("DROP TABLE t")


def test_a_value_of_any_other_type_is_delivered_whole_or_not_at_all(node, server):
    server.sql("CREATE TYPE price AS (day DATE, amount NUMERIC(5, 1)); CREATE TYPE days AS RANGE (subtype = DATE)")
    hours, zoned = "[2027-01-01 09:00,2027-01-01 17:00)", "[2027-01-01 09:00+05,2027-01-01 17:00+05)"
    for ours, theirs, kept, cut in [
        ("TSTZRANGE", "TSRANGE", hours, zoned),
        ("TSTZMULTIRANGE", "TSMULTIRANGE", f"{{{hours}}}", f"{{{zoned}}}"),
        ("TSRANGE", "days", "[2027-01-01,2027-01-02)", hours),
        ("NUMRANGE", "INT4RANGE", "[1,2)", "(1,2)"),
        ("TEXT", "DATERANGE", "[2027-01-01, 2027-01-02]", hours),
        ("TEXT", "TSRANGE[]", f'{{"{hours}"}}', f'{{"{zoned}"}}'),
        ("TEXT", "TSTZRANGE", zoned, "[2027-01-01 09:00:00.1234567,)"),
        ("TEXT", "price", "(2027-01-01, 1.5)", "(2027-01-01,1.55)"),
    ]:
        server.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, v {theirs})")
        node.sql(f"CREATE TABLE t (id INT PRIMARY KEY, v {ours}); INSERT INTO t VALUES (0, NULL), (1, '{kept}')")
        create(node, server)
        wait_delivered(node)
        node.sql(f"INSERT INTO t VALUES (2, '{cut}')")
        assert f"would round or cut {cut}" in failure(node)
        assert server.sql("SELECT id FROM t ORDER BY 1") == [(0,), (1,)]
        node.sql("DROP SINK s")
        node.sql("DROP TABLE t")


def test_a_column_of_another_type_takes_what_it_can_hold(node, server):
    columns = [
        ("TSTZRANGE", "TSTZRANGE", "[2027-01-01 09:00+05,2027-01-01 17:00+05)"),
        ("TSRANGE", "TSTZRANGE", "[2027-01-01 09:00,)"),
        ("DATERANGE", "TSRANGE", "[2027-01-01,2027-01-02)"),
        ("INT4RANGE", "INT8RANGE", "[1,2]"),
        ("MACADDR", "MACADDR8", "08:00:2b:01:02:03"),
        ("BIT(3)", "VARBIT", "101"),
        ("HSTORE", "TEXT", "a=>b"),
        ("VECTOR(2)", "JSONB", "[1,2]"),
        ("TIME", "INTERVAL", "12:30"),
        ("DATE", "TIMESTAMPTZ", "2027-01-01"),
        ("TEXT", "POINT", "1, 2.0"),
        ("TEXT", "INT4RANGE", "[1, 2]"),
        ("TEXT", "TSVECTOR", "b a"),
        ("TEXT", "mood", "so so"),
        ("TEXT[]", "mood[]", "{so so}"),
        ("TEXT", "pair", '(1,"a b")'),
    ]
    server.sql("CREATE TYPE mood AS ENUM ('so so'); CREATE TYPE pair AS (n INT, word TEXT)")
    values = ", ".join(f"'{value}'" for *_, value in columns)
    for index, side in enumerate([node, server]):
        declared = ", ".join(f"c{number} {types[index]}" for number, types in enumerate(columns))
        side.sql(f"CREATE TABLE t (id INT PRIMARY KEY, {declared})")
    node.sql(f"INSERT INTO t VALUES (1, {values})")
    server.sql(f"CREATE TABLE expected (LIKE t); INSERT INTO expected VALUES (1, {values})")
    server.sql("UPDATE expected SET c1 = '[2027-01-01 09:00Z,)', c9 = '2027-01-01 00:00Z'")
    create(node, server)
    assert delivered(node, server, "t::text") == server.sql("SELECT expected::text FROM expected")


def test_nulls_are_delivered_whatever_the_server_and_its_domains_say_of_them(node, server):
    server.sql("CREATE DOMAIN span AS INT8RANGE NOT NULL; CREATE TABLE t (id INT PRIMARY KEY, tags TEXT[], v span)")
    server.sql("ALTER DATABASE postgres SET array_nulls = off")
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, tags TEXT[], v INT4RANGE); INSERT INTO t VALUES (1, '{NULL}', '[1,2)')")
    create(node, server)
    assert delivered(node, server, "tags") == [([None],)]
    node.sql("UPDATE t SET tags = '{a,NULL}'")
    assert delivered(node, server, "tags") == [(["a", None],)]


def test_a_column_that_is_replaced_by_one_that_cuts_gets_no_value(node, server):
    for side in node, server:
        side.sql("CREATE TABLE t (id INT PRIMARY KEY, v TIMESTAMP)")
    create(node, server)
    wait_delivered(node)
    server.sql("ALTER TABLE t ADD other INT")
    node.sql("INSERT INTO t VALUES (1, NULL)")
    assert delivered(node, server) == [(1, None, None)]
    server.sql("ALTER TABLE t ADD w DATE; UPDATE t SET w = v; ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v")
    node.sql("INSERT INTO t VALUES (2, '2027-01-01 09:30')")
    eventually(lambda: "would round or cut 2027" in failure(node))
    assert server.sql("SELECT id FROM t") == [(1,)]


def test_rows_whose_keys_are_equal_only_there_do_not_overwrite_each_other(node, server):
    server.sql("CREATE EXTENSION citext")
    for ours, theirs, keys in [
        ("CITEXT", "CITEXT", ("Ada", "ada")),
        ("NUMERIC", "NUMERIC", ("1.0", "1.00")),
        ("TEXT", "CITEXT", ("Ada", "ada")),
        ("TEXT", "INT", ("1", "01")),
    ]:
        node.sql(f"CREATE TABLE t (k {ours}, n INT); INSERT INTO t VALUES ('{keys[0]}', 1), ('{keys[1]}', 2)")
        server.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t (k {theirs}, n INT); CREATE INDEX ON t (k)")
        create(node, server, ", key = 'k'")
        wait_delivered(node)
        node.sql("UPDATE t SET n = n + 10")
        expected = server.sql(f"VALUES (11, '{keys[0]}'::{theirs}::text), (12, '{keys[1]}'::{theirs}::text)")
        assert delivered(node, server, "n, k::text") == expected
        node.sql("DROP SINK s")
        node.sql("DROP TABLE t")


@pytest.mark.parametrize("action", ["", "ON DELETE RESTRICT", "ON DELETE CASCADE", "ON DELETE SET NULL ON UPDATE CASCADE"])
def test_a_foreign_key_within_its_table_neither_holds_it_up_nor_changes_a_row(node, server, action):
    server.sql(f"CREATE TABLE t (id NUMERIC UNIQUE, code INT UNIQUE, boss INT REFERENCES t (code) {action}, n SERIAL)")
    node.sql("CREATE TABLE t (id NUMERIC, code INT, boss INT); INSERT INTO t VALUES (1, 1, NULL), (2, 2, 1), (3, 3, 2)")
    create(node, server, ", key = 'id'")
    root = delivered(node, server)[0]
    for change in [
        "INSERT INTO t VALUES (NULL, 4, 1); UPDATE t SET boss = 4 WHERE id = 3; DELETE FROM t WHERE id = 2",
        "UPDATE t SET code = 5 WHERE code = 4; UPDATE t SET boss = 5, id = 3.0 WHERE id = 3",
    ]:
        node.sql(change)
        assert delivered(node, server, "id, code, boss") == node.sql("SELECT * FROM t ORDER BY 1")
    rows = delivered(node, server)
    # A new snapshot would have given it another serial.
    assert rows[0] == root
    for change in "DELETE FROM t WHERE id = 1", "UPDATE t SET code = 9 WHERE id = 1":
        node.sql(change)
        assert "foreign key" in failure(node)
        assert server.sql("SELECT * FROM t ORDER BY 1") == rows
        node.sql("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 1, NULL)")
        assert delivered(node, server) == rows


def test_that_holds_beside_values_that_are_checked_exchanged_or_spelled_anew(node, server):
    columns = "id INT PRIMARY KEY, name VARCHAR(9), code NUMERIC, boss NUMERIC, place INT"
    keys = "UNIQUE (code), UNIQUE (place), FOREIGN KEY (boss) REFERENCES t (code) ON UPDATE SET NULL"
    server.sql(f"CREATE TABLE t ({columns}, {keys})")
    node.sql(f"CREATE TABLE t ({columns})")
    node.sql("INSERT INTO t SELECT n, 'Ann ', n, nullif(n / 2, 0), n FROM generate_series(1, 20000) n")
    create(node, server)
    wait_delivered(node)
    swap = "UPDATE t SET place = 3 - place WHERE id <= 2"
    node.sql(f"UPDATE t SET boss = 1 WHERE boss = 3; DELETE FROM t WHERE id = 3; {swap}")
    rows = node.sql("SELECT * FROM t ORDER BY 1")
    assert delivered(node, server) == rows
    node.sql("UPDATE t SET code = 1.0 WHERE id = 1")
    assert "foreign key" in failure(node)
    assert server.sql("SELECT * FROM t ORDER BY 1") == rows


def test_such_a_foreign_key_may_refer_to_the_sinks_own_key(node, server):
    server.sql('CREATE TABLE t (id INT PRIMARY KEY, "Parent" INT REFERENCES t ON DELETE CASCADE)')
    node.sql('CREATE TABLE t (id INT PRIMARY KEY, "Parent" INT); INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2)')
    create(node, server)
    wait_delivered(node)
    node.sql("DELETE FROM t WHERE id > 1; INSERT INTO t VALUES (4, 1)")
    assert delivered(node, server) == [(1, None), (4, 1)]
    node.sql("DELETE FROM t WHERE id = 1")
    assert "would change a row" in failure(node)


def test_many_rows_may_come_and_go_at_once_beside_such_a_key(node, server):
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, boss INT REFERENCES t ON DELETE CASCADE); CREATE INDEX ON t (boss)")
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, boss INT)")
    node.sql("INSERT INTO t SELECT n, nullif(n / 2, 0) FROM generate_series(1, 200000) n")
    create(node, server)
    wait_delivered(node)
    server.sql("ANALYZE t")
    node.sql("DELETE FROM t WHERE id > 100000; INSERT INTO t SELECT n, 1 FROM generate_series(300001, 400000) n")
    assert delivered(node, server, "count(*), max(id)") == [(200_000, 400_000)]


@pytest.mark.parametrize(
    ("action", "change"),
    [
        ("ON DELETE CASCADE", "UPDATE t SET name = 'Ann' WHERE id = 1"),
        ("ON DELETE CASCADE", "UPDATE t SET name = 'former' WHERE id = 1; INSERT INTO t VALUES (3, 'ann', NULL)"),
        ("ON UPDATE CASCADE", "UPDATE t SET id = 3 WHERE id = 1"),
    ],
)
@pytest.mark.parametrize("acts", [True, False])
def test_a_key_that_acts_on_one_kind_of_change_does_not_hold_up_the_other(node, server, action, change, acts):
    server.sql("CREATE EXTENSION citext")
    boss = f"boss CITEXT REFERENCES t (name) {action if acts else ''} DEFERRABLE INITIALLY DEFERRED"
    server.sql(f"CREATE TABLE t (id INT PRIMARY KEY, name CITEXT UNIQUE, {boss})")
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, name CITEXT, boss CITEXT)")
    node.sql("INSERT INTO t VALUES (1, 'ann', NULL), (2, 'bob', 'ann')")
    create(node, server)
    wait_delivered(node)
    node.sql(change)
    assert delivered(node, server) == node.sql("SELECT * FROM t ORDER BY 1")


def test_a_row_that_moves_to_another_partition_takes_no_other_away(node, server):
    columns = "id INT, region INT, boss INT, boss_region INT"
    keys = "PRIMARY KEY (id, region), FOREIGN KEY (boss, boss_region) REFERENCES t ON DELETE CASCADE"
    server.sql(f"CREATE TABLE t ({columns}, {keys}) PARTITION BY LIST (region)")
    server.sql("CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t DEFAULT")
    node.sql(f"CREATE TABLE t ({columns}, PRIMARY KEY (id)); INSERT INTO t VALUES (1, 1, NULL, NULL), (2, 1, 1, 1)")
    create(node, server)
    rows = delivered(node, server)
    node.sql("UPDATE t SET region = 2 WHERE id = 1")
    assert "foreign key" in failure(node)
    assert server.sql("SELECT * FROM t ORDER BY 1") == rows


PLAIN = "CREATE TABLE t (id INT PRIMARY KEY, boss INT)"
PARTED = f"{PLAIN} PARTITION BY LIST (id); CREATE TABLE p PARTITION OF t DEFAULT"
# Each of its rows goes with the row of `t` that has its id.
BETWEEN = "CREATE TABLE a (id INT PRIMARY KEY REFERENCES t ON DELETE CASCADE){}; INSERT INTO a SELECT id FROM t"
REFER = "ALTER TABLE {} ADD FOREIGN KEY (boss) REFERENCES {} ON DELETE {}".format
WAYS_BACK = {
    "through another": (PLAIN, f"{BETWEEN.format('')}; {REFER('t', 'a', 'CASCADE')}"),
    "through two": (
        PLAIN,
        BETWEEN.format(" PARTITION BY LIST (id); CREATE TABLE a0 PARTITION OF a DEFAULT")
        + "; CREATE TABLE b (id INT UNIQUE REFERENCES a0 ON DELETE SET NULL); INSERT INTO b TABLE a; "
        + REFER("t", "b (id)", "NO ACTION ON UPDATE CASCADE"),
    ),
    "within a partition": (PARTED, REFER("p", "p", "SET NULL")),
    "without an action": (PARTED, REFER("p", "p", "NO ACTION")),
    "from a partition": (PARTED, REFER("p", "t", "CASCADE")),
    "of its root": (
        "CREATE TABLE r (id INT PRIMARY KEY, boss INT) PARTITION BY LIST (id); CREATE TABLE t PARTITION OF r DEFAULT",
        REFER("r", "r", "CASCADE"),
    ),
    "without counts": (f"ALTER DATABASE postgres SET track_counts = off; {PARTED}", REFER("p", "p", "SET NULL")),
}


@pytest.mark.parametrize("way", WAYS_BACK)
def test_a_foreign_key_that_leads_back_in_another_way_neither_holds_it_up_nor_changes_a_row(node, server, way):
    table, keys = WAYS_BACK[way]
    server.sql(table)
    node.sql(f"{PLAIN}; INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2), (4, 2)")
    create(node, server)
    wait_delivered(node)
    server.sql(keys)
    node.sql("DELETE FROM t WHERE id = 1")
    assert "foreign key" in failure(node)
    assert server.sql("SELECT * FROM t ORDER BY 1") == [(1, None), (2, 1), (3, 2), (4, 2)]
    node.sql("INSERT INTO t VALUES (1, NULL), (5, 1); DELETE FROM t WHERE id IN (2, 4); UPDATE t SET boss = 1 WHERE id = 3")
    assert delivered(node, server) == [(1, None), (3, 1), (5, 1)]


def test_nor_does_one_that_is_added_while_the_sink_waits_for_the_table(node, server):
    server.sql(PLAIN)
    node.sql(f"{PLAIN}; INSERT INTO t VALUES (1, NULL), (2, 1)")
    create(node, server)
    wait_delivered(node)
    with server.connect(autocommit=False) as migration:
        migration.execute(REFER("t", "t", "CASCADE"))
        node.sql("DELETE FROM t WHERE id = 1")
        eventually(lambda: server.sql("SELECT pid FROM pg_locks WHERE NOT granted"))
    assert "would change a row" in failure(node)
    assert server.sql("SELECT * FROM t ORDER BY 1") == [(1, None), (2, 1)]


@pytest.mark.parametrize(
    "change",
    [
        "TRUNCATE t; INSERT INTO t VALUES (1)",
        "TRUNCATE t; INSERT INTO t VALUES (1), (2), (3)",
        f"{REFER('t', 't', 'CASCADE')}; INSERT INTO t VALUES (1, 8)",
    ],
)
def test_leave_to_replace_holds_for_the_sinks_own_table(node, server, change):
    server.sql(PLAIN)
    node.sql(f"{PLAIN}; INSERT INTO t VALUES (8, NULL), (9, 8)")
    create(node, server)
    wait_delivered(node)
    server.sql(change)
    node.sql("ALTER SINK s SET (replace = true)")
    assert delivered(node, server) == [(8, None), (9, 8)]


def test_that_leave_outlasts_a_failed_snapshot_but_is_not_kept_for_later(node, server):
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, arrival SERIAL)")
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (9)")
    create(node, server)
    wait_delivered(node)
    node.sql("ALTER SINK s SET (replace = true)")
    assert delivered(node, server) == [(9, 1)]
    server.sql("TRUNCATE t; INSERT INTO t VALUES (1), (2); ALTER TABLE t ADD CONSTRAINT small CHECK (id < 9)")
    eventually(lambda: "has not written" in failure(node))
    node.sql("ALTER SINK s SET (replace = true)")
    eventually(lambda: "small" in failure(node))
    server.sql("ALTER TABLE t DROP CONSTRAINT small")
    assert delivered(node, server, "id") == [(9,)]


def test_a_column_that_comes_to_round_gets_no_value(node, server):
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY, v NUMERIC)")
    create(node, server)
    wait_delivered(node)
    server.sql("ALTER TABLE t ALTER v TYPE NUMERIC(9, 1)")
    node.sql("INSERT INTO t VALUES (1, 3.456)")
    eventually(lambda: "would round" in failure(node))
    assert server.sql("SELECT * FROM t") == []


def test_a_value_that_has_gained_precision_here_is_not_rounded_there(node, server):
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP(0), ats TIMESTAMPTZ(0))")
    node.sql("INSERT INTO t SELECT generate_series(1, 30000), now(), now()")
    create(node, server)
    wait_delivered(node)
    node.sql("ALTER TABLE t ALTER at TYPE TIMESTAMP(6)")
    node.sql("INSERT INTO t VALUES (0, '2020-12-31 23:59:59.7')")
    eventually(lambda: "would round" in failure(node))
    assert server.sql("SELECT min(id), count(*) FROM t") == [(1, 30_000)]
    server.sql("ALTER TABLE t ALTER at TYPE TIMESTAMP")
    assert delivered(node, server, "id, at::TEXT")[0] == (0, "2020-12-31 23:59:59.7")


def test_it_does_not_fill_its_table_again_if_that_would_empty_another(node, server):
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
    node.sql("INSERT INTO t VALUES (1, 1)")
    create(node, server)
    wait_delivered(node)
    server.sql("CREATE TABLE child (id INT REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (1)")
    server.sql("UPDATE t SET v = 0")
    node.sql("UPDATE t SET v = 2")
    eventually(lambda: "foreign key" in failure(node))
    assert server.sql("SELECT * FROM child") == [(1,)]


def test_columns_with_lengths_and_scales_are_updated_in_place(node, server):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, code CHAR(4), price BIGINT, at TIMESTAMP(0))")
    server.sql("CREATE TABLE t (id INT, n INT, code CHAR(4), price NUMERIC(12, 2), at TIMESTAMP(0), arrival SERIAL)")
    node.sql("INSERT INTO t VALUES (1, 0, 'ab', 12, now())")
    create(node, server)
    wait_delivered(node)
    node.sql("UPDATE t SET n = 1")
    assert delivered(node, server, "n, arrival") == [(1, 1)]


def test_a_row_that_fills_most_of_a_page_is_updated(node, server):
    for side in (node, server):
        side.sql(f"CREATE TABLE t (id INT PRIMARY KEY, {', '.join(f'c{n} BIGINT DEFAULT 1' for n in range(600))})")
    node.sql("INSERT INTO t (id) VALUES (1)")
    create(node, server)
    wait_delivered(node)
    node.sql("UPDATE t SET c0 = 2")
    assert delivered(node, server, "c0") == [(2,)]


def test_two_rows_swap_a_unique_value_unless_that_would_delete_other_rows(node, server):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, place INT); INSERT INTO t VALUES (1, 1), (2, 2)")
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, place INT UNIQUE, remark TEXT)")
    create(node, server)
    wait_delivered(node)
    server.sql("UPDATE t SET remark = 'kept'")
    node.sql("UPDATE t SET place = 3 - place")
    assert delivered(node, server) == [(1, 2, "kept"), (2, 1, "kept")]

    server.sql("CREATE TABLE child (id INT REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (1)")
    node.sql("UPDATE t SET place = 3 - place")
    assert "DEFERRABLE" in failure(node)
    assert server.sql("SELECT * FROM child") == [(1,)]


@pytest.mark.parametrize("statement", ["DROP SINK s", "ALTER SINK s PAUSE"])
def test_nothing_is_delivered_that_was_written_after_it_was_dropped_or_paused(node, server, statement):
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    # A node ends its tasks ten times a second, and the rounds meet that at different moments.
    for round in range(20):
        create(node, server)
        wait_delivered(node)
        time.sleep(round / 200)
        with node.connect() as connection:
            connection.execute(statement)
            connection.execute("INSERT INTO t VALUES (1)")
        eventually(lambda: not server.sql("SELECT pid FROM pg_stat_activity WHERE application_name ^@ 'deltrie sink'"))
        assert server.sql("SELECT * FROM t") == []
        node.sql("DROP SINK IF EXISTS s")
        node.sql("DELETE FROM t")


@pytest.mark.parametrize("how", ["crash", "truncate"])
@pytest.mark.parametrize(
    "table",
    ["UNLOGGED TABLE t (id INT)", "TABLE t (id INT) PARTITION BY LIST (id); CREATE UNLOGGED TABLE p PARTITION OF t DEFAULT"],
    ids=["plain", "partitioned"],
)
def test_a_table_that_has_been_emptied_is_filled_again(node, server, how, table):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    server.sql(f"CREATE {table}")
    create(node, server)
    wait_delivered(node)
    if how == "crash":
        server.crash()
        server.start()
    else:
        server.sql("TRUNCATE t")
    node.sql("INSERT INTO t VALUES (2)")
    assert delivered(node, server) == [(1,), (2,)]


def test_it_is_filled_again_if_one_partition_is_emptied_but_not_if_one_is_added_or_rewritten(node, server):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (0), (1)")
    server.sql("CREATE TABLE t (id INT, remark TEXT) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF t DEFAULT")
    server.sql("CREATE TABLE one PARTITION OF t FOR VALUES IN (1)")
    create(node, server)
    wait_delivered(node)
    node.sql("DELETE FROM t WHERE id = 0; INSERT INTO t VALUES (2), (3), (4)")
    wait_delivered(node)
    server.sql("UPDATE t SET remark = 'kept'; CREATE TABLE nine PARTITION OF t FOR VALUES IN (9)")
    server.sql("VACUUM FULL one")
    node.sql("DELETE FROM t WHERE id = 4")
    assert delivered(node, server) == [(id, "kept") for id in (1, 2, 3)]
    server.sql("TRUNCATE one")
    eventually(lambda: server.sql("SELECT id FROM t ORDER BY 1") == [(1,), (2,), (3,)])
    node.sql("ALTER SINK s PAUSE")
    server.sql("DROP TABLE one")
    node.sql("ALTER SINK s RESUME")
    assert delivered(node, server, "id") == [(1,), (2,), (3,)]


def test_it_is_filled_again_if_a_rewrite_has_changed_its_values_and_only_then(node, server):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, v NUMERIC(9, 2), at TIMESTAMP); INSERT INTO t VALUES (1, 1), (3, 3)")
    server.sql("CREATE TABLE t (id INT, v NUMERIC(9, 2), at TIMESTAMP, remark TEXT)")
    create(node, server)
    wait_delivered(node)
    node.sql("UPDATE t SET v = 1.25, at = now(); DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (2, 2.25)")
    rows = delivered(node, server, "id, v")
    server.sql("UPDATE t SET remark = 'kept'")
    server.sql("ALTER TABLE t ALTER id TYPE BIGINT, ALTER v TYPE NUMERIC(10, 3), ALTER at TYPE TIMESTAMPTZ")
    # Otherwise the sink may have delivered the latest time already.
    node.sql("CREATE TABLE later (n INT)")
    assert delivered(node, server, "remark") == [("kept",)] * 2
    server.sql("TRUNCATE t; INSERT INTO t VALUES (1, 0), (2, 0)")
    node.sql("DROP TABLE later")
    assert delivered(node, server, "id, v") == rows
    server.sql("TRUNCATE t; INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
    eventually(lambda: "has not written" in failure(node))
    assert len(server.sql("DELETE FROM t RETURNING id")) == 3
    assert delivered(node, server, "id, v") == rows
    server.sql("ALTER TABLE t ALTER v TYPE NUMERIC(9, 1)")
    eventually(lambda: "would round" in failure(node))


@pytest.mark.parametrize(("root", "leaf"), [("t", "aside.other"), ("aside.other", "t")])
def test_a_root_and_its_partition_cannot_both_have_a_sink(node, server, root, leaf):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    server.sql(f"CREATE SCHEMA aside; CREATE TABLE {root} (id INT) PARTITION BY LIST (id)")
    server.sql(f"CREATE TABLE {leaf} PARTITION OF {root} DEFAULT")
    node.sql(f"CREATE SINK first FROM t INTO POSTGRES (connection = '{server.url}', table = 'aside.other')")
    wait_delivered(node)
    with pytest.raises(psycopg.errors.ObjectInUse, match='shares its rows with the table of sink "first"'):
        create(node, server)
    node.sql("DROP SINK first")
    create(node, server)


def test_a_view_with_a_sink_keeps_its_columns_in_their_places(node, server):
    node.sql("CREATE TABLE items (id INT PRIMARY KEY, price INT, cost INT); INSERT INTO items VALUES (1, 10, 7)")
    node.sql("CREATE MATERIALIZED VIEW t AS SELECT id, price, cost FROM items")
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, price INT, cost INT)")
    create(node, server, ", key = 'id'")
    with pytest.raises(psycopg.Error, match='must keep column "price"'):
        node.sql("CREATE OR REPLACE MATERIALIZED VIEW t AS SELECT id, cost, price FROM items WHERE id > 0")
    assert delivered(node, server) == [(1, 10, 7)]


def test_out_of_a_backup_it_has_the_same_columns(start_cluster, node, server, tmp_path):
    node.sql("CREATE TABLE t (gone INT, id INT PRIMARY KEY, price INT)")
    node.sql("ALTER TABLE t DROP gone")
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, price INT)")
    create(node, server)
    wait_delivered(node)
    node.sql("ALTER TABLE t RENAME price TO old_price; ALTER TABLE t ADD price INT DEFAULT 999")
    restored = resumed_from_backup(start_cluster, node, server, tmp_path)
    restored.sql("INSERT INTO t VALUES (1, 10)")
    assert delivered(restored, server) == [(1, 10)]


def test_out_of_a_backup_one_that_was_replaced_does_not_take_its_table_back(start_cluster, node, server, tmp_path):
    server.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    for value, name in enumerate(["older", "s"]):
        node.sql(f"CREATE TABLE {name} (id INT PRIMARY KEY); INSERT INTO {name} VALUES ({value})")
        create(node, server, ", replace = true", name, name)
        wait_delivered(node)
    restored = resumed_from_backup(start_cluster, node, server, tmp_path)
    with pytest.raises(psycopg.errors.ObjectInUse, match='belongs to sink "s"'):
        restored.sql(f"ALTER SINK older SET (connection = '{server.url}')")
    assert delivered(restored, server) == [(1,)]


def test_a_table_with_row_security_is_refused(node, server):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    server.sql(f"CREATE USER app PASSWORD '{PASSWORD}'; GRANT ALL ON SCHEMA public TO app; CREATE TABLE t (id INT)")
    server.sql("GRANT ALL ON t TO app; CREATE POLICY open ON t USING (true); ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    with pytest.raises(psycopg.Error, match="row-level security"):
        create(node, server, user="app")


def test_a_new_writer_ends_a_hung_one_whose_user_takes_another_role(start_cluster, server):
    cluster = start_cluster(workers=1)
    server.sql(f"CREATE ROLE owner; CREATE USER app PASSWORD '{PASSWORD}' IN ROLE owner; ALTER ROLE app SET role = owner")
    server.sql("GRANT ALL ON SCHEMA public TO owner; CREATE TABLE t (id INT); ALTER TABLE t OWNER TO owner")
    cluster[0].sql("CREATE TABLE t (id INT PRIMARY KEY)")
    create(cluster[0], server, user="app")
    wait_delivered(cluster[0])
    [(address,)] = cluster[0].sql("SELECT nodes FROM system.sinks")
    writer, other, _ = sorted(cluster.nodes, key=lambda node: node.address != address)
    with server.connect(autocommit=False) as locker:
        locker.execute("LOCK TABLE t IN SHARE MODE")
        other.sql("INSERT INTO t VALUES (1)")
        eventually(lambda: server.sql("SELECT pid FROM pg_locks WHERE NOT granted"))
        writer.pause()
    eventually(lambda: server.sql("SELECT * FROM t") == [(1,)], 60)


def test_a_key_may_be_a_box_and_two_that_are_equal_there_are_still_noticed(node, server):
    node.sql("CREATE TABLE t (k TEXT PRIMARY KEY, n INT); INSERT INTO t VALUES ('(1,1),(0,0)', 1), ('(2,2),(0,0)', 2)")
    server.sql("CREATE TABLE t (k BOX, n INT)")
    create(node, server)
    wait_delivered(node)
    node.sql("UPDATE t SET n = n + 10")
    assert delivered(node, server, "n") == [(11,), (12,)]
    # Boxes are equal if their areas are.
    node.sql("INSERT INTO t VALUES ('(4,1),(0,0)', 3)")
    wait_delivered(node)
    node.sql("UPDATE t SET n = n + 10")
    assert delivered(node, server, "n") == [(13,), (21,), (22,)]


@pytest.mark.parametrize("change", ["DROP a, ADD a BIGINT", "RENAME a TO c; ALTER TABLE t RENAME b TO a"])
def test_it_is_filled_again_if_another_column_has_taken_the_name_of_one_of_its_own(node, server, change):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 1)")
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
    create(node, server)
    assert delivered(node, server, "id, a") == [(1, 1)]
    server.sql(f"ALTER TABLE t {change}")
    node.sql("INSERT INTO t VALUES (2, 2)")
    assert delivered(node, server, "id, a") == [(1, 1), (2, 2)]
