"""The Postgres protocol, through psycopg and through a bare socket."""

import contextlib
import datetime as dt
import math
import socket
import struct
import threading
from decimal import Decimal

import psycopg
import pytest
from psycopg import errors
from psycopg.types.json import Json
from psycopg.types.numeric import Float4

COLUMNS = """b BOOLEAN, s SMALLINT, i INTEGER, l BIGINT, n DECIMAL(38, 4), f DOUBLE PRECISION, t TEXT, v VARCHAR,
    d DATE, ts TIMESTAMP, tz TIMESTAMPTZ"""
TYPES = ["bool", "int2", "int4", "int8", "numeric", "float8", "text", "text", "date", "timestamp", "timestamptz"]
WIDEST = Decimal("9" * 34 + ".9999")
ROWS = [
    (False, -(2**15), -(2**31), -(2**63), WIDEST.copy_negate(), -math.inf, "", "\\N",
     dt.date(1, 1, 1), dt.datetime(1, 1, 1), dt.datetime(1969, 12, 31, 23, 59, 59, 1, dt.UTC)),
    (True, 0, 1, 2, Decimal("0.0010"), 1e-7, 'tab\t, "quote" \\ line\né', "it's",
     dt.date(2000, 2, 29), dt.datetime(2027, 1, 4, 9, 30, 0, 500), dt.datetime(2027, 1, 4, tzinfo=dt.UTC)),
    (True, 2**15 - 1, 2**31 - 1, 2**63 - 1, WIDEST, 0.1, "NULL", " ",
     dt.date(9999, 12, 31), dt.datetime(9999, 12, 31, 23, 59, 59, 999999), dt.datetime(2300, 1, 1, tzinfo=dt.UTC)),
    (None,) * 11,
]  # fmt: skip


@pytest.mark.parametrize("placeholder", ["%t", "%b"], ids=["text", "binary"])
def test_every_type_survives_as_a_parameter_and_as_an_answer(db, placeholder):
    db.execute(f"CREATE TABLE t ({COLUMNS})")
    db.cursor().executemany(f"INSERT INTO t VALUES ({', '.join([placeholder] * 11)})", ROWS)
    for binary in (False, True):
        cursor = db.execute("SELECT * FROM t ORDER BY s", binary=binary)
        assert cursor.fetchall() == ROWS
        assert [db.adapters.types[column.type_code].name for column in cursor.description] == TYPES
    for column, value in zip(["b", "s", "i", "l", "n", "f", "t", "v", "d", "ts", "tz"], ROWS[0]):
        assert db.execute(f"SELECT s FROM t WHERE {column} = {placeholder}", [value]).fetchall() == [(-(2**15),)]


@pytest.mark.parametrize("format", ["text", "binary"])
def test_every_type_survives_copy_in_and_out(db, format):
    db.execute(f"CREATE TABLE t ({COLUMNS})")
    with db.cursor().copy(f"COPY t FROM STDIN (FORMAT {format})") as copy:
        copy.set_types(TYPES)
        for row in ROWS:
            copy.write_row(row)
    with db.cursor().copy(f"COPY (SELECT * FROM t ORDER BY s) TO STDOUT (FORMAT {format})") as copy:
        copy.set_types(TYPES)
        assert list(copy.rows()) == ROWS


def test_csv_tells_null_from_empty_and_keeps_quoted_lines(db):
    db.execute("CREATE TABLE t (a INTEGER, b TEXT)")
    text = 'a,b\n1,\n2,""\n3,"x,""y""\nz"\n'
    with db.cursor().copy("COPY t FROM STDIN (FORMAT csv, HEADER)") as copy:
        for character in text:
            copy.write(character)
    assert db.execute("SELECT * FROM t ORDER BY a").fetchall() == [(1, None), (2, ""), (3, 'x,"y"\nz')]
    with db.cursor().copy("COPY (SELECT * FROM t ORDER BY a) TO STDOUT WITH CSV HEADER") as copy:
        assert b"".join(copy).decode() == text


@pytest.mark.parametrize(
    ("line", "error", "words"),
    [
        ("1\n", errors.BadCopyFileFormat, '"b"'),
        ("1\t2\t3\n", errors.BadCopyFileFormat, "extra"),
        ("1\tx\n", errors.InvalidTextRepresentation, '"b"'),
        ("3000000000\t1\n", errors.NumericValueOutOfRange, '"a"'),
        ("\\N\t1\n", errors.NotNullViolation, '"a"'),
    ],
)
def test_a_copy_with_one_bad_row_changes_nothing(db, line, error, words):
    db.execute("CREATE TABLE t (a INTEGER NOT NULL, b INTEGER)")
    with pytest.raises(error, match=words), db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("1\t1\n" * 100_000 + line + "1\t1\n")
    assert db.execute("SELECT count(*) FROM t").fetchone() == (0,)


@pytest.mark.parametrize(
    "options", ["DELIMITER 'n'", "DELIMITER '.'", "DELIMITER '1'", "NULL 'a,b', FORMAT csv", "FORMAT csv, QUOTE ','"]
)
def test_copy_refuses_a_delimiter_that_could_not_be_told_from_data(db, options):
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="delimiter"):
        with db.cursor().copy(f"COPY (SELECT 'n.1') TO STDOUT ({options})") as copy:
            list(copy)


@pytest.mark.parametrize("options", ["QUOTE '\"'", "DELIMITER ',', ESCAPE '!'", "FORMAT csv, NULL '\"\"'"])
def test_copy_refuses_a_quote_that_it_could_not_honour(db, options):
    db.execute("CREATE TABLE t (a TEXT)")
    with pytest.raises(errors.FeatureNotSupported, match="(?i)quote"):
        with db.cursor().copy(f"COPY t FROM STDIN ({options})") as copy:
            copy.write('"a"\n')


@pytest.mark.parametrize("options", ["(FORMAT csv, FORMAT text)", "(HEADER, HEADER false)", "(NULL 'a') NULL 'b'"])
def test_copy_refuses_an_option_that_is_given_twice(db, options):
    db.execute("CREATE TABLE t (a TEXT)")
    with pytest.raises(errors.SyntaxError, match="twice"):
        with db.cursor().copy(f"COPY t FROM STDIN {options}") as copy:
            copy.write('"a"\n')


def test_a_connection_is_not_said_to_be_reset_while_its_transaction_is_open(db):
    db.execute("BEGIN")
    with pytest.raises(errors.ActiveSqlTransaction):
        db.execute("DISCARD ALL")
    db.execute("ROLLBACK")
    db.execute("DISCARD ALL")


def test_a_query_can_ask_for_the_mode_of_its_transaction(db):
    query = "SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only')"
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY")
    assert db.execute(query).fetchone() == ("serializable", "on")
    db.execute("COMMIT")
    assert db.execute(query).fetchone() == ("read committed", "off")


def test_a_copy_that_its_client_abandons_changes_nothing(db):
    db.execute("CREATE TABLE t (a INTEGER)")
    with pytest.raises(KeyError), db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("1\n" * 100_000)
        raise KeyError
    assert db.execute("SELECT count(*) FROM t").fetchone() == (0,)


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("SELEC 1", "42601"),
        ("SELECT * FROM missing", "42P01"),
        ("SELECT missing FROM t", "42703"),
        ("SELECT 1 / 0", "22012"),
        ("SELECT 2147483647 + 1", "22003"),
        ("CREATE TABLE t (a INTEGER)", "42P07"),
        ("INSERT INTO t VALUES (1), (NULL)", "23502"),
        ("INSERT INTO t VALUES ('one')", "22P02"),
        ("INSERT INTO t VALUES (3000000000)", "22003"),
        ("INSERT INTO t (missing) VALUES (1)", "42703"),
        ("COPY t FROM '/etc/passwd'", "0A000"),
        ("COPY t TO PROGRAM 'id'", "0A000"),
        ("SET TIME ZONE 'Europe/Nowhere'", "22023"),
        ("SHOW nonsense", "42704"),
        ("LISTEN channel", "0A000"),
    ],
)
def test_an_error_has_its_sqlstate_and_changes_nothing(db, statement, sqlstate):
    db.execute("CREATE TABLE t (a INTEGER NOT NULL)")
    for prepare in (False, True):
        with pytest.raises(psycopg.Error) as raised:
            db.execute(statement, prepare=prepare)
        assert raised.value.sqlstate == sqlstate, raised.value
    assert db.execute("SELECT count(*) FROM t").fetchone() == (0,)


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT * FROM '/etc/passwd.csv'",
        "SELECT * FROM pg_class, '/etc/passwd.csv'",
        "CREATE EXTERNAL TABLE e STORED AS CSV LOCATION '/etc/passwd'",
        "SELECT " + "(" * 10_000 + "1" + ")" * 10_000,
        "SELECT " + " + ".join(["1"] * 500_000),
        "SELECT oid FROM pg_class WHERE " + " OR ".join(f"oid = {n}" for n in range(200_000)),
        " UNION ALL ".join(["SELECT 1"] * 200_000),
    ],
    ids=["file", "file beside catalog", "external table", "nested", "long sum", "long condition", "long union"],
)
def test_hostile_sql_is_refused_and_harms_nothing(db, statement):
    with pytest.raises(psycopg.DatabaseError) as raised:
        db.execute(statement)
    assert raised.value.sqlstate
    assert db.execute("SELECT 1").fetchone() == (1,)


def test_a_condition_that_is_repeated_200_000_times_is_answered(db):
    assert db.execute("SELECT oid FROM pg_class WHERE " + " OR ".join(["oid = 1"] * 200_000)).fetchall() == []


def test_a_prepared_statement_follows_its_table_through_a_drop(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER)")
    db.execute("INSERT INTO t VALUES (%s)", [1], prepare=True)
    assert db.execute("SELECT * FROM t", prepare=True).fetchall() == [(1,)]
    cluster[1].sql("DROP TABLE t; CREATE TABLE t (a INTEGER)")
    db.execute("INSERT INTO t VALUES (%s)", [2], prepare=True)
    assert db.execute("SELECT * FROM t", prepare=True).fetchall() == [(2,)]
    cluster[1].sql("DROP TABLE t; CREATE TABLE t (a TEXT)")
    with pytest.raises(errors.FeatureNotSupported, match="result type"):
        db.execute("SELECT * FROM t", prepare=True)


def test_a_list_is_a_parameter_of_any(db):
    db.execute("CREATE TABLE t (a INTEGER, b TEXT); INSERT INTO t VALUES (1, 'x'), (2, 'y, \"z\"'), (3, NULL)")
    assert db.execute("SELECT a FROM t WHERE a = ANY(%s) ORDER BY a", [[1, 3]]).fetchall() == [(1,), (3,)]
    assert db.execute("SELECT a FROM t WHERE b = ANY(%s)", [['y, "z"']]).fetchall() == [(2,)]


def test_a_cursor_or_a_statement_that_does_not_exist_cannot_be_freed(db):
    with pytest.raises(errors.InvalidCursorName):
        db.execute("CLOSE missing")
    with pytest.raises(errors.InvalidSqlStatementName):
        db.execute("DEALLOCATE missing")
    db.pgconn.prepare(b"known", b"SELECT 1")
    db.execute("DEALLOCATE known")
    db.execute("BEGIN; DECLARE known CURSOR FOR SELECT 1; FETCH ALL FROM known; CLOSE known; COMMIT")


def test_a_bare_fetch_gives_the_next_row(db):
    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 2) ORDER BY 1")
    assert [db.execute(f"FETCH {name}").fetchall() for name in ("c", '"c"', "C")] == [[(1,)], [(2,)], []]
    db.execute("COMMIT")


def test_a_cursor_gives_an_answer_in_pieces(db):
    db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t SELECT * FROM generate_series(1, 250)")
    with db.transaction(), db.cursor("pieces") as cursor:
        cursor.execute("SELECT a FROM t WHERE a > %s ORDER BY a", [10])
        assert cursor.fetchmany(2) == [(11,), (12,)]
        assert [a for (a,) in cursor] == list(range(13, 251))


def test_settings_that_drivers_send_are_kept(db):
    db.execute("SET application_name = 'depot'; SET extra_float_digits = 3; SET TIME ZONE 'UTC'; SET DateStyle TO ISO")
    assert db.execute("SHOW application_name").fetchone() == ("depot",)
    assert db.info.parameter_status("application_name") == "depot"
    assert db.execute("SELECT current_user, current_database(), current_schema()").fetchone() == (
        "deltrie", "deltrie", "public",
    )  # fmt: skip
    assert "Deltrie" in db.execute("SELECT version()").fetchone()[0]


def test_a_date_style_that_would_read_dates_in_another_order_is_refused(db):
    for style in ("'ISO, DMY'", "ISO, YMD", "'European, ISO'", "'iso,euro'"):
        with pytest.raises(errors.FeatureNotSupported, match="ISO, MDY"):
            db.execute(f"SET DateStyle TO {style}")
    for style in ("'ISO, MDY'", "ISO, MDY", "'iso,us'", "'MDY, ISO'"):
        db.execute(f"SET DateStyle TO {style}")
        assert db.execute("SELECT '01/02/2024'::date::text").fetchone() == ("2024-01-02",)


@pytest.mark.parametrize(
    ("variable", "other", "same"),
    [
        ("PGDATESTYLE", "ISO, DMY", "ISO"),
        ("PGOPTIONS", "-c DateStyle=German", "-c DateStyle=ISO,MDY"),
        ("PGOPTIONS", "--standard-conforming-strings=off", "-c standard_conforming_strings=on -c jit=off"),
    ],
)
def test_a_connection_that_asks_for_literals_to_be_read_otherwise_is_refused(cluster, variable, other, same):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(variable, other)
        with pytest.raises(psycopg.OperationalError, match="other than .* is not supported"):
            cluster[0].connect().close()
        patch.setenv(variable, same)
        assert cluster[0].sql("SELECT '01/02/2024'::timestamptz::text") == [("2024-01-02 00:00:00+00",)]


@pytest.mark.parametrize(
    ("name", "same", "other"),
    [
        ("standard_conforming_strings", "t yes 1", "f no 0"),
        ("DateStyle", "US ISO,", "YMD ,DMY"),
    ],
)
def test_a_connection_may_spell_the_settings_that_hold_in_other_ways(cluster, name, same, other):
    for value in same.split():
        cluster[0].connect(options=f"-c {name}={value}").close()
    for value in other.split():
        with pytest.raises(psycopg.OperationalError, match="other than .* is not supported"):
            cluster[0].connect(options=f"-c {name}={value}").close()


@pytest.mark.parametrize("word", ["DEFAULT", "local"])
def test_the_time_zone_may_be_set_to_its_default(db, word):
    db.execute(f"SET TIME ZONE {word}")
    assert db.execute("SHOW TimeZone").fetchall() == [("UTC",)]


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_set_local_lasts_until_its_transaction_ends(db, end):
    db.execute("SET application_name = 'depot'")
    db.execute("BEGIN; SET LOCAL application_name = 'audit'")
    assert db.execute("SHOW application_name").fetchone() == ("audit",)
    db.execute(end)
    assert db.execute("SHOW application_name").fetchone() == ("depot",)
    assert db.info.parameter_status("application_name") == "depot"


@pytest.mark.parametrize(
    "script, name",
    [
        ("BEGIN; SAVEPOINT s; SET LOCAL {} = 'a'; ROLLBACK TO s", "depot"),
        ("BEGIN; SET LOCAL {} = 'a'; SAVEPOINT s; SET {} = 'b'; SAVEPOINT t; RESET ALL; ROLLBACK TO s", "a"),
        ("BEGIN; SET LOCAL {} = 'a'; SAVEPOINT s; SET {} = 'b'; ROLLBACK TO s; COMMIT", "depot"),
        ("BEGIN; SAVEPOINT s; SET {} = 'a'; RELEASE s; SAVEPOINT t; SET {} = 'b'; ROLLBACK TO t; COMMIT", "a"),
        ("BEGIN; SET {} = 'a'; SET LOCAL {} = 'b'; COMMIT; SELECT 1 / 0", "a"),
        ("BEGIN; SET {} = 'a'; ROLLBACK", "depot"),
        ("SET {} = 'a'; SELECT 1 / 0", "depot"),
        ("RESET ALL", ""),
    ],
)
def test_a_rollback_undoes_settings_and_the_client_is_told(db, script, name):
    db.execute("SET application_name = 'depot'")
    with contextlib.suppress(errors.DivisionByZero):
        db.execute(script.replace("{}", "application_name"))
    assert db.info.parameter_status("application_name") == name
    assert db.execute("SHOW application_name").fetchone() == (name,)


@pytest.mark.parametrize(
    "name, local, modes, lasting",
    [
        ("default_transaction_isolation", "serializable", "READ WRITE", "read committed"),
        ("default_transaction_read_only", "on", "ISOLATION LEVEL READ COMMITTED", "off"),
    ],
)
def test_session_characteristics_do_not_make_a_local_setting_last(db, name, local, modes, lasting):
    db.execute(f"BEGIN; SET LOCAL {name} = '{local}'; SET SESSION CHARACTERISTICS AS TRANSACTION {modes}; COMMIT")
    assert db.execute(f"SHOW {name}").fetchone() == (lasting,)


ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000)"


@pytest.mark.parametrize("statement", ["SET search_path = system", "SELECT * FROM pg_class AS OF 5"])
def test_what_would_have_no_effect_is_refused(db, statement):
    with pytest.raises(errors.FeatureNotSupported):
        db.execute(statement)


def test_a_query_can_be_cancelled_and_its_connection_goes_on(db):
    done = threading.Event()

    def keep_cancelling():
        while not done.wait(0.2):
            db.cancel_safe()

    canceller = threading.Thread(target=keep_cancelling)
    canceller.start()
    try:
        with pytest.raises(errors.QueryCanceled, match="user request"):
            db.execute(ENDLESS)
    finally:
        done.set()
        canceller.join()
    assert db.execute("SELECT 1").fetchone() == (1,)


def test_a_query_ends_at_its_time_limit(db):
    db.execute("SET statement_timeout = '300ms'")
    with pytest.raises(errors.QueryCanceled, match="timeout"):
        db.execute(ENDLESS)


def test_a_subscription_is_a_streamed_result(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER NOT NULL); INSERT INTO t VALUES (1), (1), (9)")
    rows = db.cursor().stream("SUBSCRIBE (SELECT a FROM t WHERE a < %s)", [5])
    first, *snapshot = next(rows)
    assert snapshot == [False, 2, 1]
    assert next(rows) == (first, True, None, None)
    cluster[1].sql("INSERT INTO t (a, _diff) VALUES (1, -1), (7, 1)")
    later, *change = next(row for row in rows if not row[1])
    assert later > first and change == [False, -1, 1]
    rows.close()
    rows = db.cursor().stream("SUBSCRIBE t AFTER %s WITH (trust_time)", [later])
    assert next(rows)[1:] == (True, None, None)
    rows.close()


class Socket:
    """The protocol by hand."""

    def __init__(self, node):
        self.socket = socket.create_connection(("127.0.0.1", node.port), timeout=30)
        self.input = self.socket.makefile("rb")
        self.send(b"", struct.pack("!I", 3 << 16) + b"user\0deltrie\0\0")
        self.answers()

    def send(self, tag, body=b""):
        self.socket.sendall(tag + struct.pack("!I", len(body) + 4) + body)

    def answers(self):
        """The types of the messages up to the next that says ready, or to the connection's end."""
        tags = ""
        while not tags.endswith("Z") and (header := self.input.read(5)):
            self.input.read(struct.unpack("!I", header[1:])[0] - 4)
            tags += chr(header[0])
        return tags


def test_a_portal_stops_at_its_row_limit_and_goes_on(cluster):
    client = Socket(cluster[0])
    client.send(b"P", b"\0SELECT * FROM generate_series(1, 5)\0\0\0")
    client.send(b"B", b"\0\0" + b"\0\0" * 3)
    for _ in range(3):
        client.send(b"E", b"\0" + struct.pack("!I", 2))
    client.send(b"S")
    assert client.answers() == "12DDsDDsDCZ"


@pytest.mark.parametrize("isolation", ["", "ISOLATION LEVEL READ COMMITTED", "ISOLATION LEVEL SERIALIZABLE"])
@pytest.mark.parametrize(
    ("change", "rows_left"),
    [("DELETE FROM t", 0), ("INSERT INTO t VALUES (4)", 4), ("DROP TABLE t; CREATE TABLE t (a INTEGER)", 0)],
)
def test_a_portal_does_not_see_changes_that_follow_its_bind(cluster, db, isolation, change, rows_left):
    db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1), (2)")
    client = Socket(cluster[0])
    client.send(b"Q", f"BEGIN {isolation}; INSERT INTO t VALUES (3)\0".encode())
    assert client.answers() == "CCZ"
    client.send(b"P", b"\0SELECT * FROM t\0\0\0")
    client.send(b"B", b"cursor\0\0" + b"\0\0" * 3)
    client.send(b"Q", f"{change}\0".encode())
    assert "E" not in client.answers()
    client.send(b"E", b"cursor\0" + struct.pack("!I", 0))
    client.send(b"Q", b"COMMIT\0")
    assert client.answers() == "DDDCCZ"
    assert db.execute("SELECT count(*) FROM t").fetchone() == (rows_left,)


@pytest.mark.parametrize(
    "sent, answers",
    [(["INSERT INTO t VALUES (1, 'new'); SELECT v FROM t", "B"], "EZ"), (["B", "E", "B", "SELECT v FROM t"], "2C2EZ")],
)
def test_a_duplicate_key_is_found_before_a_query_though_an_insert_is_bound_behind_it(cluster, db, sent, answers):
    db.execute("CREATE TABLE t (k INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'old')")
    client = Socket(cluster[0])
    client.send(b"P", b"add\0INSERT INTO t VALUES (1, 'new')\0\0\0")
    client.send(b"Q", b"BEGIN\0")
    assert client.answers() == "1CZ"
    prepared = {"B": (b"B", b"\0add\0" + bytes(6)), "E": (b"E", bytes(5))}
    messages = [prepared.get(each, (b"Q", f"{each}\0".encode())) for each in sent]
    # They must arrive together.
    client.socket.sendall(b"".join(tag + struct.pack("!I", len(body) + 4) + body for tag, body in messages))
    assert client.answers() == answers


def test_malformed_messages_get_errors_and_an_oversized_one_ends_the_connection(cluster):
    client = Socket(cluster[0])
    for tag, body in [(b"P", b"\0x"), (b"B", b"\0\0\0\0\0\1\x7f\xff\xff\xff"), (b"D", b""), (b"?", b"")]:
        client.send(tag, body)
        client.send(b"E", b"\0\0\0\0\0")
        client.send(b"S")
        assert client.answers() == "EZ"
    client.send(b"Q", b"SELECT '\xff'\0")
    assert client.answers() == "EZ"
    client.send(b"Q", b" ; \0")
    assert client.answers() == "IZ"
    client.socket.sendall(b"Q\x7f\xff\xff\xff")
    assert client.answers() == "E"


def test_a_binary_parameter_of_an_unknown_type_is_refused_and_its_text_is_stored(db):
    db.execute("CREATE TABLE t (words TEXT, number BIGINT)")
    time = dt.time(10, tzinfo=dt.UTC)
    for column in ["words", "number"]:
        with pytest.raises(errors.FeatureNotSupported, match="timetz"):
            db.execute(f"INSERT INTO t ({column}) VALUES (%b)", [time])
    db.execute("INSERT INTO t (words) VALUES (%t), (%b)", [time, Json([1])])
    assert sorted(db.execute("SELECT words FROM t")) == [("10:00:00+00:00",), ("[1]",)]


def test_a_binary_real_gains_no_digits(db):
    db.execute("CREATE TABLE t (price DECIMAL(18, 8), label TEXT)")
    db.execute("INSERT INTO t VALUES (%b, %b)", [Float4(19.99)] * 2)
    assert db.execute("SELECT * FROM t").fetchall() == [(Decimal("19.99"), "19.99")]


def test_an_answer_keeps_all_the_places_of_a_decimal_parameter(db):
    assert db.execute("SELECT 3 * %s", [Decimal("0.000000000000000001")]).fetchone() == (Decimal("3e-18"),)


def test_a_subscription_keeps_all_the_places_of_a_decimal_parameter(db):
    db.execute("CREATE TABLE t (n NUMERIC(10, 2)); INSERT INTO t VALUES (1.25)")
    tiny = Decimal("1e-18")
    with contextlib.closing(db.cursor().stream("SUBSCRIBE (SELECT n + %s FROM t)", [tiny])) as changes:
        assert next(changes)[-1] == Decimal("1.25") + tiny


def test_a_subscription_has_room_for_a_large_decimal_parameter(db):
    db.execute("CREATE TABLE t (n NUMERIC(10, 2)); INSERT INTO t VALUES (1.25)")
    with contextlib.closing(db.cursor().stream("SUBSCRIBE (SELECT n + %s FROM t)", [Decimal("1e30")])) as changes:
        assert next(changes)[-1] == Decimal(f"{10**30 + 1}.25")


def test_returning_keeps_all_the_places_of_a_decimal_parameter(db):
    db.execute("CREATE TABLE t (n NUMERIC(10, 2))")
    tiny = Decimal("1e-18")
    for write in ["INSERT INTO t VALUES (1.25)", "UPDATE t SET n = n", "DELETE FROM t"]:
        assert db.execute(f"{write} RETURNING n, n + %s", [tiny]).fetchall() == [(1.25, Decimal("1.25") + tiny)]


@pytest.mark.parametrize(
    "array, items",
    [("{a,\n\tb\r\n}", ["a", "b"]), (r"{\NULL, null}", ["NULL"]), (r'{ "a " , b\  }', ["a ", "b "]), ('{a,"b}', None)],
)
def test_an_array_in_text_is_read_as_postgresql_reads_it(db, array, items):
    db.execute("CREATE TABLE t (name TEXT); INSERT INTO t VALUES ('a'), ('a '), ('b'), ('b '), ('NULL'), ('null')")
    with pytest.raises(errors.InvalidTextRepresentation) if items is None else contextlib.nullcontext():
        assert sorted(name for (name,) in db.execute("SELECT name FROM t WHERE name = ANY(%s)", [array])) == items
