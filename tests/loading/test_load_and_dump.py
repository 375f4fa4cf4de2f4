"""`deltrie load` and `deltrie dump`."""

import contextlib
import datetime
import json
import os
import pty
import resource
import signal
import subprocess
import threading

import duckdb
import pyarrow as pa
import pyarrow.parquet
import pytest
from harness import BINARY, deltrie, eventually

FORMATS = ["csv", "jsonl", "parquet"]
SCHEMA = """
    CREATE TABLE "All/types" (b BOOLEAN, s SMALLINT, i INTEGER, n BIGINT, d DECIMAL(38, 9), f DOUBLE PRECISION,
        "the text" TEXT, v VARCHAR(5), day DATE, at TIMESTAMP, atz TIMESTAMPTZ) WITH (key = 'n');
    CREATE MATERIALIZED VIEW sums AS SELECT b, sum(i) AS total FROM "All/types" GROUP BY b;
    CREATE TABLE latest (id BIGINT PRIMARY KEY, note TEXT NOT NULL DEFAULT 'none')
        WITH (retain = '1 minute', on_conflict = 'replace');
    CREATE TABLE empty (a TEXT);
    CREATE TABLE lines (a TEXT);
    CREATE INDEX by_note ON latest (note);
    CREATE VIEW noted AS SELECT id FROM latest WHERE note <> 'none'"""
ROWS = r"""
    INSERT INTO "All/types" VALUES
        (true, -32768, 2147483647, -9223372036854775808, 12345678901234567890123456789.123456789, 0.1,
            E'a,"b"\n\\N é', '', '0001-01-01', '2027-01-04 09:30:00.000001', '1969-12-31 23:59:59.999999+00'),
        (false, 0, 1, 2, -0.000000001, 'NaN', '', '\.', '9999-12-31', '2000-01-01', '2000-01-01 12:00+02'),
        (false, 0, 1, 3, 0, '-Infinity', 'null', ' ', NULL, NULL, NULL),
        (false, 0, 1, 4, 0, 1.2345678901234567e300, '12', NULL, NULL, NULL, NULL),
        (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
    INSERT INTO "All/types" (b, i, _diff) VALUES (true, 5, 3), (true, 7, -2);
    INSERT INTO latest VALUES (1, 'old'), (2, 'two'), (1, 'new');
    INSERT INTO lines VALUES (NULL), (''), ('\.'), (NULL)"""
QUERIES = [
    'SELECT * FROM "All/types"',
    "SELECT * FROM negative_rows('All/types')",
    *(f"SELECT * FROM {name}" for name in ["sums", "latest", "empty", "lines", "noted"]),
    "SELECT name, definition FROM pg_definitions",
]


def run(node, *arguments):
    done = deltrie(*arguments, "--at", node.address)
    assert done.returncode == 0, done.stderr
    return done.stdout


def refusal(node, *arguments):
    done = deltrie(*arguments, "--at", node.address)
    assert done.returncode == 1, done.stdout
    return done.stderr


def contents(node):
    return [sorted(map(repr, node.sql(query))) for query in QUERIES]


def write_numbers(path, numbers):
    """A file with one column, n."""
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(pa.table({"n": numbers}), path)
    elif path.suffix == ".csv":
        path.write_text("n\n" + "".join(f"{n}\n" for n in numbers))
    else:
        path.write_text("".join(f'{{"n": {n}}}\n' for n in numbers))
    return path


@pytest.mark.parametrize("format", FORMATS)
def test_a_dump_restores_every_value_and_definition_into_a_cluster_of_another_size(
    cluster, start_cluster, tmp_path, format
):
    cluster[0].sql(SCHEMA + ";" + ROWS)
    run(cluster[1], "dump", tmp_path / "dump", "--format", format)
    other = start_cluster(nodes=1, workers=3, flags=["--copies", 1])[0]
    for _ in range(2):
        run(other, "load", tmp_path / "dump")
        assert contents(other) == contents(cluster[0])
    assert other.sql("SELECT i, _diff FROM negative_rows('All/types')") == [(7, -2)]


def test_all_tables_are_dumped_at_one_time(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE a (n BIGINT); CREATE TABLE b (n BIGINT)")
    stop = threading.Event()

    def write_both():
        with cluster[0].connect() as db:
            while not stop.is_set():
                db.execute("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)")

    (writer := threading.Thread(target=write_both)).start()
    try:
        counts = []
        for attempt in range(5):
            run(cluster[1], "dump", dump := tmp_path / str(attempt))
            counts.append({sum(pyarrow.parquet.read_table(it)["_diff"].to_pylist()) for it in dump.glob("*.parquet")})
    finally:
        stop.set()
        writer.join()
    assert all(len(each) == 1 for each in counts) and counts[0] != counts[-1]


@pytest.mark.parametrize("format", FORMATS)
def test_a_load_that_is_killed_again_and_again_doubles_nothing(cluster, tmp_path, format):
    rows = 1_500_000
    cluster[0].sql("CREATE TABLE t (n BIGINT); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS c, sum(n) AS s FROM t")
    path, loaded = write_numbers(tmp_path / f"numbers.{format}", range(rows)), 0

    def count():
        return cluster[0].sql("SELECT c FROM v")[0][0]

    for node in cluster.nodes:
        with subprocess.Popen([BINARY, "load", path, "--table", "t", "--at", node.address]) as load:
            eventually(lambda: count() > loaded or load.poll() is not None)
            load.kill()
        loaded = count()
    run(cluster[0], "load", path, "--table", "t")
    assert cluster[0].sql("SELECT * FROM v") == [(rows, sum(range(rows)))]


def test_a_load_outlives_the_node_that_it_talks_to(start_cluster, tmp_path):
    cluster, rows = start_cluster(workers=1), 3_000_000
    cluster[0].sql("CREATE TABLE t (n BIGINT); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS c FROM t")
    path = write_numbers(tmp_path / "numbers.csv", range(rows))
    with subprocess.Popen([BINARY, "load", path, "--table", "t", "--at", cluster[0].address]) as load:
        eventually(lambda: cluster[1].sql("SELECT c FROM v") != [(0,)])
        cluster[0].kill()
    assert load.returncode == 0 and cluster[1].sql("SELECT c FROM v") == [(rows,)]


def test_a_load_stops_at_a_bad_row_and_goes_on_once_that_is_corrected(cluster, tmp_path):
    node, numbers = cluster[0], list(range(100_000))
    node.sql("CREATE TABLE t (n INTEGER)")
    path = write_numbers(tmp_path / "t.csv", [*numbers[:70_000], "seventy", *numbers[70_001:]])
    message = refusal(node, "load", path, "--table", "t")
    assert "loaded nothing" in message and "row 70001 holds seventy" in message
    assert "Loaded 100,000 rows" in run(node, "load", write_numbers(path, numbers), "--table", "t")
    assert node.sql("SELECT count(*), sum(n) FROM t") == [(len(numbers), sum(numbers))]


def test_a_file_is_loaded_once_unless_it_has_a_new_label_or_the_table_is_new(cluster, tmp_path):
    node, path = cluster[0], write_numbers(tmp_path / "t.csv", range(40_000))
    for _ in range(2):
        node.sql("DROP TABLE IF EXISTS t; CREATE TABLE t (n INTEGER)")
        for label, times in [("", 1), ("", 1), ("again", 2), ("again", 2)]:
            run(node, "load", path, "--table", "t", "--label", label)
            assert node.sql("SELECT count(*) FROM t") == [(40_000 * times,)]
    for length in (35_000, 45_000, 32_768):
        assert "was used for other bytes" in refusal(node, "load", write_numbers(path, range(length)), "--table", "t")
    assert node.sql("SELECT count(*) FROM t") == [(80_000,)]


def test_another_file_with_the_same_name_and_ends_is_not_taken_for_loaded(cluster, tmp_path):
    node, path, numbers = cluster[0], tmp_path / "t.csv", list(range(100_000))
    node.sql("CREATE TABLE t (n INTEGER)")
    run(node, "load", write_numbers(path, numbers), "--table", "t")
    numbers[1] = -1
    assert "was used for other bytes" in refusal(node, "load", write_numbers(path, [*numbers, *numbers]), "--table", "t")
    assert "was used for other bytes" in refusal(node, "load", write_numbers(path, numbers), "--table", "t")
    assert node.sql("SELECT count(*), min(n) FROM t") == [(100_000, 0)]


def test_the_end_marker_of_copy_is_just_a_value_in_a_file(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE t (s TEXT)")
    (tmp_path / "t.csv").write_text("s\nx\n\\.\ny\n")
    run(cluster[0], "load", tmp_path / "t.csv", "--table", "t")
    assert cluster[0].sql("SELECT * FROM t ORDER BY s") == [("\\.",), ("x",), ("y",)]


def test_neither_a_longer_file_nor_a_restore_over_the_dumped_tables_doubles_rows(cluster, tmp_path):
    node, path = cluster[0], tmp_path / "t.csv"
    node.sql("CREATE TABLE t (n INTEGER)")
    run(node, "load", write_numbers(path, range(2)), "--table", "t")
    assert "was used for other bytes" in refusal(node, "load", write_numbers(path, range(3)), "--table", "t")
    run(node, "dump", tmp_path / "dump")
    assert "already has rows" in refusal(node, "load", tmp_path / "dump")
    assert node.sql("SELECT count(*) FROM t") == [(2,)]


def test_files_name_their_columns_and_may_retract(cluster, tmp_path):
    node = cluster[0]
    node.sql("CREATE TABLE t (a INTEGER, b TEXT, c INTEGER DEFAULT 7)")
    (tmp_path / "in.csv").write_text('b,a\r\nx,1\r\n"",2\r\n,3')
    (tmp_path / "out.jsonl").write_text('{"a": 1, "b": "x", "c": 7, "_diff": -1}\n{"a": 4}\n')
    run(node, "load", tmp_path / "in.csv", tmp_path / "out.jsonl", "--table", "t")
    run(node, "dump", tmp_path / "t.jsonl", "--table", "t")
    rows = sorted(tuple(json.loads(line).values()) for line in (tmp_path / "t.jsonl").read_text().splitlines())
    assert rows == [(2, "", 7), (3, None, 7), (4, None, None)]


def test_a_dump_that_is_unfinished_or_of_another_format_or_in_the_way_touches_nothing(cluster, tmp_path):
    node, dump = cluster[0], tmp_path / "dump"
    node.sql("CREATE TABLE a (n INTEGER); CREATE TABLE b (n INTEGER)")
    run(node, "dump", dump)
    assert "not empty" in refusal(node, "dump", dump)
    node.sql("DROP TABLE a; DROP TABLE b; CREATE TABLE b (n TEXT)")
    assert 'another "b"' in refusal(node, "load", dump)
    (dump / "dump.json").write_text('{"format": 5}')
    assert "has format 5, and this version reads 1 to 4" in refusal(node, "load", dump)
    (dump / "dump.json").unlink()
    assert "not a whole dump" in refusal(node, "load", dump)
    assert node.sql("SELECT name FROM pg_definitions") == [("b",)]


@pytest.mark.parametrize(
    ("name", "text", "table", "advice"),
    [
        ("t.csv", None, "t", "cannot find"),
        ("t.csv", "n\n1\n", None, "give --table"),
        ("t.csv", "n\n1\n", "v", "is a view"),
        ("t.csv", "1\n2\n", "t", "first line must name columns"),
        ("t.csv", "n\n1\nx\n", "t", "row 2 holds x. This run loaded nothing"),
        ("t.json", '[{"n": 1}]', "t", "each line must be one JSON object"),
    ],
)
def test_a_load_that_cannot_start_says_what_to_change(cluster, tmp_path, name, text, table, advice):
    cluster[0].sql("CREATE TABLE t (n INTEGER); CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
    if text:
        (tmp_path / name).write_text(text)
    assert advice in refusal(cluster[0], "load", tmp_path / name, *(["--table", table] if table else []))
    assert cluster[0].sql("SELECT * FROM t") == []


def test_a_terminal_is_shown_a_progress_bar(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE t (n INTEGER)")
    path, shown = write_numbers(tmp_path / "t.csv", range(100_000)), b""
    screen, terminal = pty.openpty()
    command = [BINARY, "load", path, "--table", "t", "--at", cluster[0].address]
    with subprocess.Popen(command, stderr=terminal, env=os.environ | {"TERM": "xterm"}), contextlib.suppress(OSError):
        os.close(terminal)
        while more := os.read(screen, 4096):
            shown += more
    os.close(screen)
    assert b"%" in shown and b"left" in shown


def test_a_load_can_be_run_again_though_its_table_has_a_default_of_now(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE t (a INTEGER, at TIMESTAMPTZ DEFAULT now())")
    (tmp_path / "t.csv").write_text("a\n1\n2\n")
    for _ in range(2):
        run(cluster[0], "load", tmp_path / "t.csv", "--table", "t")
    assert cluster[0].sql("SELECT a FROM t WHERE at <= now() ORDER BY a") == [(1,), (2,)]


def test_every_character_that_json_escapes_is_loaded_as_itself(cluster, tmp_path):
    texts = [chr(plane << 16 | 0xBB7) + "\u7530" for plane in range(17)]
    texts += [r"\ud842\udfb7", "\\\U00020bb7", '\n"', "\U00020bb7" * 5000]
    cluster[0].sql("CREATE TABLE t (n INT, s TEXT)")
    (tmp_path / "t.jsonl").write_text("\n".join(json.dumps({"n": n, "s": s}) for n, s in enumerate(texts)))
    run(cluster[0], "load", tmp_path / "t.jsonl", "--table", "t")
    assert cluster[0].sql("SELECT * FROM t ORDER BY n") == list(enumerate(texts))


def test_malformed_json_is_refused_with_its_row(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE t (n INT, s TEXT)")
    good = '{"n": 1,\n "s": 1e999} {"n": 2}\n\n'
    for bad in ['{"n": 3 "s": "a"}', '{"n": 3,, "s": "a"}', '{"n": 3,}', '{"s": 1-2}', '{"n": 007}', '{"s": "a\nb"}']:
        (tmp_path / "t.jsonl").write_text(good + bad)
        done = deltrie("load", tmp_path / "t.jsonl", "--table", "t", "--at", cluster[0].address)
        assert done.returncode == 1 and "row 3 is not valid JSON" in done.stderr, bad
    (tmp_path / "t.jsonl").write_text(good)
    run(cluster[0], "load", tmp_path / "t.jsonl", "--table", "t")
    assert cluster[0].sql("SELECT * FROM t ORDER BY n") == [(1, "1e999"), (2, None)]


@pytest.mark.parametrize("store_schema", [False, True])
def test_int96_timestamps_are_loaded_whatever_their_year(cluster, tmp_path, store_schema):
    times = [datetime.datetime.min, datetime.datetime(2027, 1, 4, 9, 30, 0, 1), datetime.datetime.max]
    zoned = [time.replace(tzinfo=datetime.UTC) for time in times]
    rows, path = pa.table({"n": [0, 1, 2], "at": times, "atz": zoned}), tmp_path / "t.parquet"
    pyarrow.parquet.write_table(rows, path, use_deprecated_int96_timestamps=True, store_schema=store_schema)
    cluster[0].sql("CREATE TABLE t (n INT, at TIMESTAMP, atz TIMESTAMPTZ)")
    run(cluster[0], "load", path, "--table", "t")
    assert cluster[0].sql("SELECT at, atz FROM t ORDER BY n") == list(zip(times, zoned, strict=True))


@pytest.mark.parametrize("int96", [False, True])
def test_nanoseconds_are_loaded_only_if_they_are_whole_microseconds(cluster, tmp_path, int96):
    def load(command, name, nanos):
        rows = pa.table({"at": pa.array(nanos, pa.timestamp("ns"))})
        pyarrow.parquet.write_table(rows, tmp_path / name, use_deprecated_int96_timestamps=int96)
        return command(cluster[0], "load", tmp_path / name, "--table", "t")

    cluster[0].sql("CREATE TABLE t (at TIMESTAMP)")
    error = load(refusal, "fine.parquet", [1000, None, 1001])
    assert "row 3" in error and "rounded to microseconds" in error
    load(run, "whole.parquet", [-1000, None, 1000])
    found = cluster[0].sql("SELECT at::text FROM t ORDER BY t.at")
    assert found == [("1969-12-31 23:59:59.999999",), ("1970-01-01 00:00:00.000001",), (None,)]


@pytest.mark.parametrize("zone", [None, "UTC", "Europe/Paris"])
def test_nanoseconds_are_rounded_if_that_is_asked_for(cluster, tmp_path, zone):
    pyarrow.parquet.write_table(pa.table({"at": pa.array([1600], pa.timestamp("ns", zone))}), tmp_path / "a.parquet")
    cluster[0].sql("CREATE TABLE t (at TIMESTAMPTZ)")
    run(cluster[0], "load", tmp_path / "a.parquet", "--table", "t", "--round")
    assert cluster[0].sql("SELECT at::text FROM t") == [("1970-01-01 00:00:00.000002+00",)]


def test_a_parquet_interval_is_refused_and_not_stripped_of_its_months(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE t (term INTERVAL)")
    duckdb.sql(f"COPY (SELECT '1 year 3 days'::interval AS term) TO '{tmp_path}/t.parquet'")
    assert "write it as text" in refusal(cluster[0], "load", tmp_path / "t.parquet", "--table", "t")
    assert cluster[0].sql("SELECT * FROM t") == []


def test_many_tables_are_dumped_with_few_open_files(cluster, tmp_path):
    names = [f"t{n}" for n in range(100)]
    cluster[0].sql(";".join(f"CREATE TABLE {name} (n INT); INSERT INTO {name} VALUES (1)" for name in names))
    command = [BINARY, "dump", tmp_path / "dump", "--format", "csv", "--at", cluster[0].address]
    subprocess.run(["sh", "-c", 'ulimit -n 100 && exec "$@"', "sh", *command], check=True)
    assert [file.read_text() for file in (tmp_path / "dump").glob("*.csv")] == ["n,_diff\n1,1\n"] * len(names)


def test_a_load_does_not_go_on_into_a_new_table_of_the_same_name(cluster, tmp_path):
    node, numbers = cluster[0], range(300)
    node.sql("CREATE TABLE t (n INT)")
    arguments = ["load", *(write_numbers(tmp_path / f"{n}.csv", [n]) for n in numbers), "--table", "t"]
    with subprocess.Popen([BINARY, *arguments, "--at", node.address], stdout=subprocess.PIPE) as load:
        load.stdout.readline()
        load.send_signal(signal.SIGSTOP)
        try:
            had_finished = node.sql("SELECT count(*) FROM t") == [(len(numbers),)]
            node.sql("DROP TABLE t; CREATE TABLE t (n INT)")
        finally:
            load.send_signal(signal.SIGCONT)
        load.communicate()
    assert node.sql("SELECT count(*) FROM t") == [(0,)]
    assert load.returncode == 1 or had_finished


def test_two_dumps_at_once_never_share_a_folder(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE a (n INT); CREATE TABLE b (n INT)")
    for attempt in range(10):
        command = [BINARY, "dump", tmp_path / str(attempt), "--at", cluster[0].address]
        dumps = [subprocess.Popen(command) for _ in range(2)]
        assert [dump.wait() for dump in dumps] in ([0, 1], [1, 0], [1, 1])


def test_a_dump_that_is_killed_before_any_table_is_whole_can_be_run_again(cluster, tmp_path):
    def die_at_the_first_write():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    cluster[0].sql("CREATE TABLE t (n INT)")
    arguments = ["dump", tmp_path, "--format", "csv"]
    killed = deltrie(*arguments, "--at", cluster[0].address, preexec_fn=die_at_the_first_write)
    assert killed.returncode == -signal.SIGXFSZ and os.listdir(tmp_path)
    run(cluster[0], *arguments)
    assert "not empty" in refusal(cluster[0], *arguments)
    assert sorted(os.listdir(tmp_path)) == ["0-t.csv", "dump.json"]


def test_a_dump_removes_nothing_that_only_looks_like_a_draft(cluster, tmp_path):
    (tmp_path / "notes").write_text("mine")
    for make, name in [(os.link, ".tmp.partial"), (os.link, ".tmp-notes.partial"), (os.symlink, ".tmpAb12Cd.partial")]:
        folder = tmp_path / f"with{name}.d"
        folder.mkdir()
        make(tmp_path / "notes", folder / name)
        assert "not empty" in refusal(cluster[0], "dump", folder)
        assert os.listdir(folder) == [name]


def test_a_dump_of_one_table_leaves_out_no_count_that_has_just_become_negative(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    stop, path = threading.Event(), tmp_path / "t.csv"

    def come_and_go():
        with cluster[0].connect() as db:
            while not stop.is_set():
                db.execute("INSERT INTO t (n, _diff) VALUES (2, -1), (3, 1)")
                db.execute("INSERT INTO t (n, _diff) VALUES (2, 1), (3, -1)")

    writer = threading.Thread(target=come_and_go)
    writer.start()
    try:
        for _ in range(30):
            run(cluster[1], "dump", path, "--table", "t")
            assert sorted(path.read_text().split()) in (["1", "n"], ["1,1", "2,-1", "3,1", "n,_diff"])
    finally:
        stop.set()
        writer.join()


def test_a_dump_of_one_table_replaces_only_a_plain_file(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    plain, pipe, link = (tmp_path / f"{name}.csv" for name in ["plain", "pipe", "link"])
    plain.write_text("old")
    os.mkfifo(pipe)
    link.symlink_to(plain)
    for path in (pipe, link):
        assert "not a plain file" in refusal(cluster[0], "dump", path, "--table", "t")
    run(cluster[0], "dump", plain, "--table", "t")
    assert pipe.is_fifo() and link.is_symlink() and plain.read_text() == "n\n1\n"
