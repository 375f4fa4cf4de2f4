"""Whatever can be stored comes back from a dump, and a load never reports success for rows that are not there."""

import collections
import contextlib
import decimal
import json
import random
import struct
import subprocess

import psycopg
import pyarrow as pa
import pyarrow.flight
import pyarrow.parquet
import pytest
from harness import BINARY, Producer, deltrie, expect_status, read

FORMATS = ["csv", "jsonl", "parquet"]
PIECES = ["a", "B", " ", '"', '""', "'", "''", "\\", ",", "\n", "\r", "\t", ".", "\\.", "/", "é", "😀", "\ufeff", "null"]
PIECES += ["arrow:", ";", "--", "$1", "{}", "x" * 300]
# A dump of this time is later than the batches that other tests have sent to the shared cluster.
LATE = 2**42
GIVE_UP = 'DROP PRODUCER "deltrie load: restore"'


def run(node, *arguments):
    done = deltrie(*arguments, "--at", node.address)
    assert done.returncode == 0, done.stderr


def refusal(node, *arguments):
    done = deltrie(*arguments, "--at", node.address)
    assert done.returncode == 1, done.stdout
    return done.stderr


def quoted(name, quote='"'):
    return quote + name.replace(quote, 2 * quote) + quote


def text(rng, least=0):
    return "".join(rng.choices(PIECES, k=rng.randint(least, 3)))


def integer(rng, bits):
    """Of any magnitude, and often an extreme."""
    bound = 2 ** (rng.choice([bits, rng.randint(1, bits)]) - 1)
    return rng.choice([-bound, bound - 1, rng.randrange(-bound, bound)])


def double(rng):
    extremes = [5e-324, 1.7976931348623157e308, float("inf"), float("-inf"), float("nan"), 0.1, -0.0]
    return rng.choice([rng.choice(extremes), struct.unpack("d", rng.randbytes(8))[0]])


def interval(rng):
    return integer(rng, 32), integer(rng, 32), rng.choice([integer(rng, 64), integer(rng, 54) * 1000])


def decimals(precision, scale):
    def draw(rng):
        most = 10 ** rng.choice([precision, rng.randint(1, precision)]) - 1
        return decimal.Decimal(f"{rng.choice([most, -most, rng.randint(-most, most)])}e-{scale}")

    return pa.decimal128(precision, scale), draw


# Each type's twin in Arrow, and a way to draw any value that the twin can hold.
TYPES = {
    "BOOLEAN": (pa.bool_(), lambda rng: rng.random() < 0.5),
    "SMALLINT": (pa.int16(), lambda rng: integer(rng, 16)),
    "INTEGER": (pa.int32(), lambda rng: integer(rng, 32)),
    "BIGINT": (pa.int64(), lambda rng: integer(rng, 64)),
    "DOUBLE PRECISION": (pa.float64(), double),
    "TEXT": (pa.string(), text),
    "VARCHAR(1000)": (pa.string(), text),
    "DATE": (pa.date32(), lambda rng: integer(rng, 32)),
    "TIMESTAMP": (pa.timestamp("us"), lambda rng: integer(rng, 64)),
    "TIMESTAMPTZ": (pa.timestamp("us", "UTC"), lambda rng: integer(rng, 64)),
    "INTERVAL": (pa.month_day_nano_interval(), interval),
    **{f"DECIMAL({p}, {s})": decimals(p, s) for p, s in [(1, 0), (9, 2), (18, 18), (38, 0), (38, 9), (38, 38)]},
}


def create_at_random(node, rng, name, types):
    """A table of these types with odd names, rows, an index and views. Values that the table refuses are left out."""
    columns = {f"{text(rng)}{index}": kind for index, kind in enumerate(types)}
    first, is_upsert = quoted(next(iter(columns))), rng.random() < 0.3
    definitions = [f"{quoted(column)} {kind}" for column, kind in columns.items()]
    definitions += [f"note TEXT DEFAULT {quoted(text(rng), chr(39))}"] + [f"PRIMARY KEY ({first})"] * is_upsert
    node.sql(f"""CREATE TABLE {quoted(name)} ({", ".join(definitions)});
        CREATE INDEX ON {quoted(name)} (note); CREATE INDEX ON {quoted(name)} (note);
        DROP INDEX {quoted(name + "_note_idx")};
        CREATE VIEW {quoted(name + "v")} AS SELECT note FROM {quoted(name)};
        CREATE MATERIALIZED VIEW {quoted(name + "m")} AS SELECT DISTINCT note FROM {quoted(name + "v")}""")

    def is_taken(batch):
        with Producer(node, name) as producer:
            try:
                return bool(producer.write(1, batch))
            except pa.ArrowException as error:
                assert "INVALID_ARGUMENT" in str(error)
                return False

    # One column at a time, so that a value which is refused takes few others with it.
    for column in columns:
        values = {}
        for index, (other, kind) in enumerate(columns.items()):
            is_drawn = other == column or (is_upsert and index == 0)
            drawn = [TYPES[kind][1](rng) if is_drawn else None for _ in range(12)]
            values[other] = pa.array(drawn, TYPES[kind][0])
        values["note"] = pa.array([rng.choice([None, "", text(rng)]) for _ in range(12)], pa.string())
        values["_diff"] = pa.array([1 if is_upsert else rng.choice([1, 1, 3, -2, 10**15]) for _ in range(12)])
        batch = pa.record_batch(values)
        if not is_taken(batch):
            for row in range(batch.num_rows):
                is_taken(batch.slice(row, 1))


def stored(node, name):
    """Each row's count, with its values spelled so that no two differ unnoticed."""
    _, table = read(node, f"SELECT * FROM signed_rows({quoted(name, chr(39))})")

    def exactly(column):
        if pa.types.is_date(column.type) or pa.types.is_timestamp(column.type):
            column = column.cast(pa.int32() if pa.types.is_date(column.type) else pa.int64())
        return column.to_pylist()

    counts = collections.Counter()
    for *row, count in zip(*map(exactly, table.columns)):
        counts[repr(row)] += count
    return dict(counts)


def drop(node, names):
    for name in names:
        node.sql(f"DROP TABLE {quoted(name)} CASCADE")


@pytest.mark.parametrize("seed", range(2))
def test_random_schemas_names_and_values_come_back_from_every_format(start_cluster, tmp_path, seed):
    node, rng = start_cluster(nodes=1, flags=["--copies", 1])[0], random.Random(seed)
    kinds = rng.sample(list(TYPES), len(TYPES))
    tables = {f"{text(rng)}{index}": kinds[index::3] for index in range(3)}
    for name, types in tables.items():
        create_at_random(node, rng, name, types)

    def everything():
        rows = {name: stored(node, name) for table in tables for name in [table, table + "m"]}
        return rows, sorted(node.sql("SELECT name, definition FROM pg_definitions"))

    before = everything()
    assert all(len(before[0][name]) > 10 for name in tables)
    for format in FORMATS:
        run(node, "dump", tmp_path / format, "--format", format)
        drop(node, tables)
        run(node, "load", tmp_path / format)
        assert everything() == before, format


@pytest.mark.parametrize("format", FORMATS)
def test_the_largest_row_and_the_most_extreme_counts_come_back(cluster, tmp_path, format):
    node, quotes = cluster[0], " || ".join(["repeat('\"', 11000000)"] * 6)
    node.sql(f'CREATE TABLE t ("\ufeffs" TEXT); INSERT INTO t SELECT {quotes}')
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="64 MiB"):
        node.sql(f"INSERT INTO t SELECT {quotes} || repeat('x', 2000000)")
    for value, count in [("most", 2**63 - 1), ("least", 1 - 2**63), ("least", -1)]:
        node.sql(f"INSERT INTO t (\"\ufeffs\", _diff) VALUES ('{value}', {count})")
    run(node, "dump", tmp_path / "dump", "--format", format)
    drop(node, ["t"])
    run(node, "load", tmp_path / "dump")
    found = node.sql("SELECT length(\"\ufeffs\"), _diff FROM signed_rows('t') ORDER BY 1")
    assert found == [(4, 2**63 - 1), (5, -(2**63)), (66_000_000, 1)]


def test_truncate_and_copy_tell_one_quote_in_a_name_from_two(cluster):
    node, one, two = cluster[0], quoted('a"b'), quoted('a""b')
    node.sql(f"CREATE TABLE {one} (n INT); CREATE TABLE {two} (n INT)")
    node.sql(f"INSERT INTO {one} VALUES (1); INSERT INTO {two} VALUES (2)")
    with node.connect() as db, db.cursor().copy(f"COPY {two} TO STDOUT") as copy:
        assert list(copy.rows()) == [("2",)]
    node.sql(f"TRUNCATE {two}")
    assert (stored(node, 'a"b'), stored(node, 'a""b')) == ({"[1]": 1}, {})
    drop(node, ['a"b', 'a""b'])


def test_a_lone_table_keeps_counts_that_plain_rows_cannot_stand_for(cluster, tmp_path):
    node = cluster[0]
    node.sql("CREATE TABLE t (n INT); CREATE TABLE back (n INT); INSERT INTO t (n, _diff) VALUES (1, 2)")
    run(node, "dump", tmp_path / "plain.csv", "--table", "t")
    assert (tmp_path / "plain.csv").read_text() == "n\n1\n1\n"
    node.sql("INSERT INTO t (n, _diff) VALUES (2, -1), (3, 1000000000000)")
    run(node, "dump", tmp_path / "t.csv", "--table", "t")
    run(node, "load", tmp_path / "t.csv", "--table", "back")
    assert stored(node, "back") == {"[1]": 2, "[2]": -1, "[3]": 10**12}


def test_a_restore_fills_a_table_that_was_emptied_and_fails_on_one_that_was_changed(cluster, tmp_path):
    node, dump = cluster[0], tmp_path / "dump"
    node.sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (2)")
    run(node, "dump", dump, "--format", "csv")
    for _ in range(3):
        node.sql("TRUNCATE t")
        run(node, "load", dump)
        assert stored(node, "t") == {"[1]": 1, "[2]": 1}
    node.sql("UPDATE t SET n = 3 WHERE n = 2")
    assert "does not hold what the dump holds" in refusal(node, "load", dump)

    drop(node, ["t"])
    (file,) = dump.glob("*.csv")
    file.write_text("".join(file.read_text().splitlines(keepends=True)[:-1]))
    assert "not as it was dumped" in refusal(node, "load", dump)


def test_a_file_is_not_taken_for_loaded_once_its_table_is_emptied_or_its_early_rows_change(cluster, tmp_path):
    node, path, numbers = cluster[0], tmp_path / "t.parquet", list(range(2100))
    node.sql("CREATE TABLE t (n BIGINT)")

    def load(command):
        # Each row group is a batch, so there are more than a node remembers of one producer.
        pyarrow.parquet.write_table(pa.table({"n": numbers}), path, row_group_size=1)
        return command(node, "load", path, "--table", "t")

    load(run)
    load(run)
    numbers[1] = -1
    assert "was used for other bytes" in load(refusal)
    assert node.sql("SELECT count(*), min(n) FROM t") == [(2100, 0)]
    node.sql("TRUNCATE t")
    numbers[1] = 1
    assert "has been emptied since" in load(refusal)


def test_a_file_is_not_taken_for_loaded_because_the_one_before_it_has_filled_the_emptied_table(cluster, tmp_path):
    node, changed, same = cluster[0], tmp_path / "changed.csv", tmp_path / "same.csv"
    node.sql("CREATE TABLE t (n BIGINT)")
    changed.write_text("n\n1\n")
    same.write_text("n\n2\n")
    run(node, "load", changed, same, same, "--table", "t")
    node.sql("TRUNCATE t")
    changed.write_text("n\n3\n")
    assert "has been emptied since" in refusal(node, "load", changed, same, "--table", "t")
    run(node, "load", same, "--table", "t", "--label", "again")
    assert node.sql("SELECT n FROM t ORDER BY n") == [(2,), (3,)]


@pytest.mark.parametrize(("rows", "since"), [("1,1", "; INSERT INTO t VALUES (7)"), ("1,1\n2,-1", "")])
def test_a_load_says_that_the_rows_which_it_passes_over_may_be_gone(cluster, tmp_path, rows, since):
    node, path = cluster[0], tmp_path / "t.csv"
    node.sql("CREATE TABLE t (n BIGINT)")
    path.write_text(f"n,_diff\n{rows}\n")
    arguments = "load", path, "--table", "t", "--at", node.address
    assert "deleted since" not in deltrie(*arguments).stderr
    node.sql(f"TRUNCATE t{since}")
    again = deltrie(*arguments)
    assert again.returncode == 0 and "not added twice, even if they were deleted since" in again.stderr, again.stderr


def test_a_dump_that_spells_out_its_rows_and_has_no_checksums_still_restores(cluster, tmp_path):
    """As the first release wrote them."""
    relations = [
        {"name": "t", "is_table": True, "sql": "CREATE TABLE t (a INT)", "files": ["0-t.csv", "0-t.negative.csv"]},
        {"name": "t_a_idx1", "is_table": False, "sql": "CREATE INDEX ON t (a)"},
    ]
    (tmp_path / "dump.json").write_text(json.dumps({"format": 1, "time": 1, "relations": relations}))
    (tmp_path / "0-t.csv").write_text("a\n1\n1\n\n")
    (tmp_path / "0-t.negative.csv").write_text("a,_diff\n2,-3\n")
    for _ in range(2):
        run(cluster[0], "load", tmp_path)
        assert stored(cluster[0], "t") == {"[1]": 2, "[None]": 1, "[2]": -3}
    assert cluster[0].sql("SELECT indexname FROM pg_indexes") == [("t_a_idx1",)]


@pytest.mark.parametrize(("dumped", "other"), [("(1, 1), (1, -1)", "(7, 1)"), ("(1, 1), (2, 1)", "(1, -1)")])
def test_a_restore_is_refused_over_other_rows_of_either_sign(cluster, tmp_path, dumped, other):
    node = cluster[0]
    node.sql(f"CREATE TABLE t (n INT); INSERT INTO t (n, _diff) VALUES {dumped}")
    run(node, "dump", tmp_path / "dump")
    node.sql(f"DELETE FROM t; INSERT INTO t (n, _diff) VALUES {other}")
    before = stored(node, "t")
    assert "already has rows" in refusal(node, "load", tmp_path / "dump")
    assert stored(node, "t") == before


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"sql": "DROP TABLE kept; CREATE TABLE t (a INT)"}, "other than create it"),
        ({"sql": "DROP TABLE kept", "is_table": False}, "other than create it"),
        ({"sql": "CREATE VIEW other AS SELECT * FROM kept", "is_table": False}, "other than create it"),
        ({"files": ["../private.csv"]}, "outside the dump"),
        ({"files": ["link.csv"]}, "outside the dump"),
    ],
)
def test_a_dump_can_neither_run_other_statements_nor_read_other_files(cluster, tmp_path, change, complaint):
    cluster[0].sql("CREATE TABLE kept (a INT)")
    (dump := tmp_path / "dump").mkdir()
    (tmp_path / "private.csv").write_text("a\n1\n")
    (dump / "link.csv").symlink_to(tmp_path / "private.csv")
    relation = {"name": "t", "is_table": True, "sql": "CREATE TABLE t (a INT)"} | change
    (dump / "dump.json").write_text(json.dumps({"format": 1, "time": 1, "relations": [relation]}))
    assert complaint in refusal(cluster[0], "load", dump)
    assert cluster[0].sql("SELECT name FROM pg_definitions") == [("kept",)]


@pytest.mark.parametrize("sql", ["DROP TABLE kept", "DROP TABLE kept; CREATE VIEW v AS SELECT 1", "CREATE SCHEMA v"])
@pytest.mark.parametrize("noun", [None, "domain"])
def test_a_statement_that_does_something_else_is_not_run_and_keeps_no_rows_out(cluster, tmp_path, sql, noun):
    cluster[0].sql("CREATE TABLE kept (a INT)")
    (tmp_path / "t.csv").write_text("a\n1\n")
    table = {"name": "t", "is_table": True, "sql": "CREATE TABLE t (a INT)", "files": ["t.csv"]}
    relations = [{"name": "v", "noun": noun, "is_table": False, "sql": sql}, table]
    (tmp_path / "dump.json").write_text(json.dumps({"format": 3, "time": 2, "relations": relations}))
    assert "other than create it" in refusal(cluster[0], "load", tmp_path)
    assert cluster[0].sql("SELECT name FROM pg_definitions ORDER BY 1") == [("kept",), ("t",)]
    assert cluster[0].sql("TABLE t") == [(1,)]


def test_a_restore_says_where_a_refused_statement_is_and_goes_on_once_that_is_corrected(cluster, tmp_path):
    tables = [
        {"name": name, "is_table": True, "sql": f"CREATE TABLE {name} (a INT, wait {kind})", "files": [f"{name}.csv"]}
        for name, kind in [("t", "INTERVAL"), ("u", "INTERVAL DEFAULT '2024-01-01'")]
    ]
    for name in "tu":
        (tmp_path / f"{name}.csv").write_text("a,wait\n1,1 day\n")
    manifest = json.dumps({"format": 1, "time": 1, "relations": tables})
    (tmp_path / "dump.json").write_text(manifest)
    assert "cannot create u by its statement in dump.json" in refusal(cluster[0], "load", tmp_path)
    assert cluster[0].sql("SELECT t.a, u.a FROM t, u") == [(1, 1)]
    (tmp_path / "dump.json").write_text(manifest.replace("2024-01-01", "2 days"))
    assert "drop it first" in refusal(cluster[0], "load", tmp_path)
    cluster[0].sql("DROP TABLE u")
    run(cluster[0], "load", tmp_path)
    assert cluster[0].sql("SELECT t.a, u.a FROM t, u") == [(1, 1)]
    assert cluster[0].sql("INSERT INTO u (a) VALUES (2) RETURNING wait::text") == [("2 days",)]


def test_a_restore_brings_back_each_producers_last_number(start_cluster, tmp_path):
    old, new = start_cluster("old", workers=2)[0], start_cluster("new", nodes=2, workers=1)[0]
    old.sql("CREATE TABLE t (n BIGINT)")
    last_numbers = {f"till-{n}": 1 + n % 3 for n in range(8)}
    for name, last in last_numbers.items():
        with Producer(old, "t", name) as producer:
            for seq in range(1, last + 1):
                producer.write(seq, {"n": [seq]})
    run(old, "dump", tmp_path / "dump")
    for _ in range(2):
        run(new, "load", tmp_path / "dump")
    for name, last in last_numbers.items():
        with Producer(new, "t", name) as producer, expect_status("FAILED_PRECONDITION"):
            producer.write(1, {"n": [1]})
        with Producer(new, "t", name) as producer:
            assert producer.last_saved()["seq"] == last
            assert not producer.write(last + 1, {"n": [0]})["duplicate"]
    assert stored(new, "t") == stored(old, "t") | {"[0]": len(last_numbers)}


@pytest.mark.parametrize("has_other_table", [False, True])
def test_a_restore_is_refused_while_a_producer_would_skip_the_batches_that_it_undoes(
    start_cluster, tmp_path, has_other_table
):
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE t (n BIGINT)")
    with Producer(node, "t", "ahead") as producer:
        producer.write(1, {"n": [1]})
        run(node, "dump", tmp_path / "dump")
        producer.write(2, {"n": [2]})
    node.sql("DROP TABLE t")
    if has_other_table:
        node.sql("CREATE TABLE other (n BIGINT)")
    said = refusal(node, "load", tmp_path / "dump")
    assert ("--keep-producers" in said) == has_other_table
    node.sql(said.split("First run ")[1])
    run(node, "load", tmp_path / "dump")
    with Producer(node, "t", "ahead") as producer:
        producer.write(2, {"n": [2]})
    assert node.sql("SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def test_a_restore_is_refused_while_a_producer_is_behind_the_dump(cluster, tmp_path):
    node, name = cluster[0], "behind the dump"
    node.sql("CREATE TABLE t (n BIGINT)")
    with Producer(node, "t", name) as producer:
        for seq in (1, 2):
            producer.write(seq, {"n": [seq]})
            run(node, "dump", tmp_path / str(seq))
    node.sql(f'DROP PRODUCER "{name}"')
    node.sql("DROP TABLE t")
    run(node, "load", tmp_path / "1")
    node.sql("DROP TABLE t")
    node.sql(refusal(node, "load", tmp_path / "2").split("First run ")[1])
    run(node, "load", tmp_path / "2")
    with Producer(node, "t", name) as producer:
        assert producer.last_saved()["seq"] == 2


@pytest.mark.parametrize("columns", ["n BIGINT", "n BIGINT, at TIMESTAMPTZ DEFAULT now()"])
def test_a_file_that_was_loaded_before_a_dump_is_not_doubled_after_its_restore(cluster, tmp_path, columns):
    node, path = cluster[0], tmp_path / "monday.csv"
    path.write_text("n\n1\n")
    (tmp_path / "other.csv").write_text("n\n2\n")
    node.sql(f"CREATE TABLE t ({columns}); CREATE TABLE other ({columns})")
    run(node, "load", path, "--table", "t")
    for dump in ("first", "second"):
        run(node, "dump", tmp_path / dump)
        node.sql("DROP TABLE t, other")
        run(node, "load", tmp_path / dump)
        assert "Added nothing" in deltrie("load", path, "--table", "t", "--at", node.address).stdout
        assert "other bytes" in refusal(node, "load", tmp_path / "other.csv", "--table", "t", "--label", "monday.csv")
    run(node, "load", path, "--table", "other")
    assert node.sql("SELECT n FROM t") == node.sql("SELECT n FROM other") == [(1,)]


def test_a_restore_that_is_refused_or_replaced_leaves_no_producer_to_skip_batches(cluster, tmp_path):
    node = cluster[0]

    def load(command, producers):
        manifest = {"format": 1, "time": LATE, "relations": [], "producers": producers}
        (tmp_path / "dump.json").write_text(json.dumps(manifest))
        return command(node, "load", tmp_path)

    def last_numbers():
        with Producer(node, "t", "replaced") as replaced, Producer(node, "t", "bystander") as bystander:
            return replaced.last_saved()["seq"], bystander.last_saved()["seq"]

    load(run, {"replaced": 5})
    load(refusal, {"replaced": 9, "bystander": 9})
    assert last_numbers() == (5, 0)
    node.sql(load(refusal, {"replaced": 2, "bystander": 2}).split("First run ")[1])
    load(run, {"replaced": 2, "bystander": 2})
    assert last_numbers() == (2, 2)


@pytest.mark.parametrize("is_given_up", [False, True])
def test_a_producer_cannot_skip_the_batches_that_a_restore_has_not_brought(cluster, tmp_path, is_given_up):
    node, name = cluster[0], f"half way {is_given_up}"
    table = {"name": "t", "is_table": True, "sql": "CREATE TABLE t (n BIGINT)", "files": ["t.csv"]}
    manifest = {"format": 1, "time": LATE, "relations": [table], "producers": {name: 2}}
    (tmp_path / "dump.json").write_text(json.dumps(manifest))
    (tmp_path / "t.csv").write_text("n\nunreadable\n")
    assert "cannot restore t" in refusal(node, "load", tmp_path)
    with Producer(node, "t", name) as producer, expect_status("FAILED_PRECONDITION", "has not finished"):
        producer.write(3, {"n": [3]})
    with Producer(node, "t", name) as producer, expect_status("FAILED_PRECONDITION", "has not finished"):
        producer.last_saved()
    assert "has not finished" in refusal(node, "dump", tmp_path / "early")

    node.sql("DROP TABLE t")
    if is_given_up:
        node.sql(f'DROP PRODUCER "{name}"')
        node.sql(GIVE_UP)
        node.sql(table["sql"])
    else:
        (tmp_path / "t.csv").write_text("n\n1\n2\n")
        run(node, "load", tmp_path)
    with Producer(node, "t", name) as producer:
        for seq in range(producer.last_saved()["seq"] + 1, 4):
            producer.write(seq, {"n": [seq]})
    assert node.sql("SELECT n FROM t ORDER BY n") == [(1,), (2,), (3,)]
    run(node, "dump", tmp_path / "late")


def write_dump(dir, producers, **files):
    """A dump with a table of one column for each of `files`, which gives its lines."""
    tables = []
    for name, lines in files.items():
        (dir / f"{name}.csv").write_text("".join(f"{line}\n" for line in ["n", *lines]))
        sql = f"CREATE TABLE {name} (n BIGINT)"
        tables.append({"name": name, "is_table": True, "sql": sql, "files": [f"{name}.csv"]})
    (dir / "dump.json").write_text(json.dumps({"format": 1, "time": LATE, "relations": tables, "producers": producers}))


@pytest.mark.parametrize("clear", ["DROP TABLE t", "TRUNCATE t"])
@pytest.mark.parametrize("origin", ["batches", "restore"])
def test_a_producer_that_the_cluster_knows_already_waits_for_a_restore_too(cluster, tmp_path, origin, clear):
    node, name = cluster[0], f"known from {origin}, {clear}"
    write_dump(tmp_path, {name: 1}, t=[1])
    if origin == "restore":
        run(node, "load", tmp_path)
    else:
        node.sql("CREATE TABLE t (n BIGINT)")
        with Producer(node, "t", name) as producer:
            producer.write(1, {"n": [1]})
    node.sql(clear)
    write_dump(tmp_path, {name: 1}, t=["unreadable"])
    assert "cannot restore t" in refusal(node, "load", tmp_path)
    with Producer(node, "t", name) as producer, expect_status("FAILED_PRECONDITION", "has not finished"):
        producer.write(2, {"n": [2]})
    with Producer(node, "t", name) as producer, expect_status("FAILED_PRECONDITION", "has not finished"):
        producer.last_saved()
    assert "has not finished" in refusal(node, "dump", tmp_path / "early")

    write_dump(tmp_path, {name: 1}, t=[1])
    run(node, "load", tmp_path)
    with Producer(node, "t", name) as producer:
        assert producer.last_saved()["seq"] == 1
        producer.write(2, {"n": [2]})
    assert node.sql("SELECT n FROM t ORDER BY n") == [(1,), (2,)]


@pytest.mark.parametrize("is_given_up", [False, True])
def test_a_producer_that_waits_for_a_restore_keeps_its_own_record(cluster, tmp_path, is_given_up):
    node, name = cluster[0], f"at work {is_given_up}"
    node.sql("CREATE TABLE other (n BIGINT)")
    write_dump(tmp_path, {name: 1}, t=["unreadable"])
    with Producer(node, "other", name) as producer:
        acks = [producer.write(seq, {"n": [seq]}) for seq in (1, 2)]
        refusal(node, "load", tmp_path, "--keep-producers")
        with expect_status("ABORTED"):
            producer.ack()
    with Producer(node, "other", name) as producer:
        assert producer.write(2, {"n": [2]}) == acks[1] | {"duplicate": True}

    if is_given_up:
        node.sql(f'DROP PRODUCER "{name}"')
        node.sql(GIVE_UP)
    else:
        write_dump(tmp_path, {name: 1}, t=[1])
        run(node, "load", tmp_path, "--keep-producers")
    with Producer(node, "other", name) as producer:
        assert producer.last_saved()["seq"] == (0 if is_given_up else 2)
        assert [producer.write(seq, {"n": [seq]})["duplicate"] for seq in (1, 2, 3)] == [not is_given_up] * 2 + [False]
    run(node, "dump", tmp_path / "late")


def test_a_restore_that_is_run_again_by_mistake_stops_no_producer(cluster, tmp_path):
    node, name = cluster[0], "gone on"
    write_dump(tmp_path, {name: 1}, empty=[], t=[1])
    run(node, "load", tmp_path)
    with Producer(node, "t", name) as producer:
        producer.write(2, {"n": [2]})
        assert "does not hold what the dump holds" in refusal(node, "load", tmp_path)
        producer.write(3, {"n": [3]})


def test_a_restore_that_is_run_again_ends_no_stream_even_if_a_table_is_empty(cluster, tmp_path):
    node, name = cluster[0], "idle"
    node.sql("CREATE TABLE other (n BIGINT)")
    write_dump(tmp_path, {name: 1}, empty=[], t=[1])
    run(node, "load", tmp_path)
    with Producer(node, "other", name) as producer:
        producer.write(2, {"n": [2]})
        run(node, "load", tmp_path)
        producer.write(3, {"n": [3]})


@pytest.mark.parametrize(("format", "table"), [("csv", "t"), *((format, "empty") for format in FORMATS)])
def test_a_producer_held_back_after_a_finished_restore_is_let_go_by_the_next(start_cluster, tmp_path, format, table):
    node, name = start_cluster(nodes=1, flags=["--copies", 1])[0], "late"
    node.sql("CREATE TABLE empty (n BIGINT); CREATE TABLE t (n BIGINT)")
    with Producer(node, "t", name) as producer:
        producer.write(1, {"n": [1]})
    run(node, "dump", tmp_path / "dump", "--format", format)
    node.sql("DROP TABLE empty, t")
    run(node, "load", tmp_path / "dump")
    with Producer(node, table, name) as producer:
        producer.write(2, {"n": [2]})
    # From a second restore that ran beside the first, or from a node that the first gave up on.
    with node.flight() as client:
        list(client.do_action(pyarrow.flight.Action("reserve producers", json.dumps({name: 1}).encode())))
    assert "drop it first" in refusal(node, "load", tmp_path / "dump")
    with Producer(node, table, name) as producer:
        assert [producer.write(seq, {"n": [seq]})["duplicate"] for seq in (2, 3)] == [True, False]


def test_a_restore_that_finished_once_holds_producers_back_when_it_fills_the_same_table_again(cluster, tmp_path):
    node, name = cluster[0], "twice"
    rows = range(100_000)
    write_dump(tmp_path, {name: 1}, t=rows)
    run(node, "load", tmp_path)
    node.sql("TRUNCATE t")
    write_dump(tmp_path, {name: 1}, t=[*rows, "unreadable"])
    for _ in range(2):
        assert "rows are in" in refusal(node, "load", tmp_path)
        with Producer(node, "t", name) as producer, expect_status("FAILED_PRECONDITION", "has not finished"):
            producer.last_saved()

    # The way to give a table up, and let the producers keep their numbers.
    write_dump(tmp_path, {name: 1})
    run(node, "load", tmp_path)
    with Producer(node, "t", name) as producer:
        assert producer.last_saved()["seq"] == 1

    node.sql("DROP TABLE t")
    write_dump(tmp_path, {name: 1}, t=["unreadable"])
    refusal(node, "load", tmp_path)
    with Producer(node, "t", name) as producer, expect_status("FAILED_PRECONDITION", "has not finished"):
        producer.last_saved()
    # Or no later test could dump the shared cluster.
    node.sql(f"DROP PRODUCER {name}")


@pytest.mark.parametrize("is_another_dump", [False, True])
def test_a_finished_restore_lets_no_producer_go_that_a_later_one_holds_back(cluster, tmp_path, is_another_dump):
    node, name = cluster[0], f"held again {is_another_dump}"
    write_dump(tmp_path, {name: 1}, t=[1])
    run(node, "load", tmp_path)
    node.sql("TRUNCATE t")
    node.sql(f'DROP PRODUCER "{name}"')
    write_dump(tmp_path, {name: 1}, t=["unreadable"])
    assert "cannot restore t" in refusal(node, "load", tmp_path, "--label", "other" * is_another_dump)
    node.sql("INSERT INTO t VALUES (7)")

    write_dump(tmp_path, {name: 1}, t=[1])
    assert "drop it first" in refusal(node, "load", tmp_path)
    with Producer(node, "t", name) as producer, expect_status("FAILED_PRECONDITION", "has not finished"):
        producer.write(2, {"n": [2]})
    node.sql("TRUNCATE t")
    run(node, "load", tmp_path)
    with Producer(node, "t", name) as producer:
        producer.write(2, {"n": [2]})
    assert node.sql("SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def test_a_file_is_not_taken_for_loaded_once_its_table_has_been_restored_to_before_it(start_cluster, tmp_path):
    node, path = start_cluster(nodes=1, flags=["--copies", 1])[0], tmp_path / "tuesday.csv"
    node.sql("CREATE TABLE t (n BIGINT); INSERT INTO t VALUES (1)")
    run(node, "dump", tmp_path / "monday")
    path.write_text("n\n2\n")
    run(node, "load", path, "--table", "t")
    node.sql("TRUNCATE t")
    run(node, "load", tmp_path / "monday")
    assert "emptied for a restore" in refusal(node, "load", path, "--table", "t")
    for _ in range(2):
        run(node, "load", path, "--table", "t", "--label", "again")
        assert node.sql("SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def test_a_file_is_not_taken_for_loaded_if_it_came_between_two_tries_of_a_restore(cluster, tmp_path):
    node, dump, path = cluster[0], tmp_path / "dump", tmp_path / "between.csv"
    dump.mkdir()
    write_dump(dump, {}, t=["unreadable"])
    for _ in range(2):
        refusal(node, "load", dump)
    path.write_text("n\n2\n")
    run(node, "load", path, "--table", "t")
    node.sql("TRUNCATE t")
    write_dump(dump, {}, t=[1])
    run(node, "load", dump)
    assert "emptied for a restore" in refusal(node, "load", path, "--table", "t")


def test_a_restore_that_is_refused_gives_no_number_to_a_producer_that_was_dropped_since(cluster, tmp_path):
    node, name = cluster[0], "retired"
    write_dump(tmp_path, {name: 1}, t=[1])
    run(node, "load", tmp_path)
    node.sql("INSERT INTO t VALUES (2)")
    node.sql(f"DROP PRODUCER {name}")
    assert "does not hold what the dump holds" in refusal(node, "load", tmp_path)
    with Producer(node, "t", name) as producer:
        assert producer.last_saved()["seq"] == 0


def test_a_restore_that_stopped_while_it_let_producers_go_on_lets_the_rest_go_next_time(start_cluster, tmp_path):
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    # They are let go in order, some hundreds at a time, so the last is many ticks behind the first.
    names = [f"one of many {index:04}" for index in range(2000)]
    write_dump(tmp_path, dict.fromkeys(names, 1), t=[1])

    def may_go_on(name):
        with Producer(node, "t", name) as producer, contextlib.suppress(pa.ArrowException):
            return producer.last_saved()["seq"] == 1

    with subprocess.Popen([BINARY, "load", tmp_path, "--at", node.address]) as restore:
        while restore.poll() is None and not may_go_on(names[0]):
            pass
        restore.kill()
    with Producer(node, "t", names[0]) as producer:
        producer.write(2, {"n": [2]})
    assert "does not hold what the dump holds" in refusal(node, "load", tmp_path)
    assert may_go_on(names[-1])
