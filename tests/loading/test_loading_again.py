"""A file's rows are loaded once, whatever has become of the file or its table, and whichever release loaded it."""

import json
import random

import psycopg
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
from harness import deltrie


@pytest.fixture
def load(cluster):
    """A function that loads into the table `t`, expects an exit `status`, and gives what was said."""

    def load(*words, status=0):
        done = deltrie("load", *words, "--table", "t", "--at", cluster[0].address)
        assert done.returncode == status, done.stdout + done.stderr
        return done.stdout + done.stderr

    return load


def write(path, *lines):
    path.write_bytes("".join(f"{line}\n" for line in lines).encode())
    return path


def numbers(db):
    return [n for (n,) in db.execute("SELECT n::int FROM t ORDER BY 1")]


@pytest.mark.parametrize("count", [5, 1000])
@pytest.mark.parametrize("step", [1, -1], ids=["same order", "reversed"])
@pytest.mark.parametrize("formats", ["csv jsonl", "jsonl parquet", "parquet csv"])
def test_the_same_rows_in_another_format_are_not_doubled(db, load, tmp_path, formats, step, count):
    def save(name, format, rows):
        path = tmp_path / f"{name}.{format}"
        if format == "jsonl":
            return write(path, *map(json.dumps, rows))
        {"csv": pa.csv.write_csv, "parquet": pa.parquet.write_table}[format](pa.Table.from_pylist(rows), path)
        return path

    db.execute("CREATE TABLE t (n INT, note TEXT)")
    rows, (first, second) = [{"n": n, "note": f"note {n}"} for n in range(count)], formats.split()
    load(save("a", first, rows))
    assert "--label" in load(save("a", second, rows[::step]), status=1)
    assert numbers(db) == list(range(count))
    load(save("retracted", second, [row | {"_diff": -1} for row in rows]))
    assert numbers(db) == []


def test_a_load_into_a_table_with_a_random_default_is_finished_and_not_doubled(db, load, tmp_path):
    db.execute("CREATE TABLE t (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT)")
    rows = range(200_000)
    assert "rows are in" in load(write(tmp_path / "a.csv", "n", *rows[:-1], "oops"), status=1)
    for _ in range(2):
        load(write(tmp_path / "a.csv", "n", *rows))
        assert numbers(db) == list(rows)


@pytest.mark.parametrize("change", ["ADD note TEXT", "DROP shop", "ALTER shop SET DEFAULT 2", "ALTER n TYPE DEC(9, 2)"])
def test_a_folder_is_not_doubled_after_its_table_was_altered(db, load, tmp_path, change):
    db.execute("CREATE TABLE t (n INT, shop INT DEFAULT 1)")
    write(tmp_path / "monday.csv", "n", 1, 2)
    load(tmp_path)
    db.execute(f"ALTER TABLE t {change}")
    write(tmp_path / "tuesday.csv", "n", 3)
    load(tmp_path)
    assert numbers(db) == [1, 2, 3]


@pytest.mark.parametrize(
    ("name", "lines"),
    [("b.csv", range(99)), ("b.csv", [f"{n}\r" for n in range(100)]), ("a.csv", [-1, *range(1, 99)])],
    ids=["renamed", "renamed, saved again and added to", "first row corrected"],
)
def test_a_version_of_a_loaded_file_needs_a_label(db, load, tmp_path, name, lines):
    db.execute("CREATE TABLE t (n INT)")
    load(write(tmp_path / "a.csv", "n", *range(99)))
    assert "--label" in load(write(tmp_path / name, "n", *lines), status=1)
    assert numbers(db) == list(range(99))
    load(tmp_path / name, "--label", "again")
    assert len(numbers(db)) == 99 + len(lines)


@pytest.mark.parametrize(
    ("count", "name", "lines"),
    [
        (99, "a.csv", [-1, *range(1, 98), -2]),
        (5, "a.csv", [-1, 1, 2, 3, -2]),
        (99, "b.csv", [*range(-64, 0), *range(64, 99)]),
        (99, "b.csv", [-1, *range(1, 999)]),
    ],
    ids=["both ends", "both ends of a short one", "renamed, with other first rows", "renamed, corrected and grown"],
)
def test_a_file_that_shares_only_inner_rows_with_a_loaded_one_needs_a_label(db, load, tmp_path, count, name, lines):
    db.execute("CREATE TABLE t (n INT)")
    load(write(tmp_path / "a.csv", "n", *range(count)))
    assert "--label" in load(write(tmp_path / name, "n", *lines), status=1)
    assert numbers(db) == list(range(count))
    load(tmp_path / name, "--label", "again")
    assert len(numbers(db)) == count + len(lines)


@pytest.mark.parametrize(
    ("count", "lines"),
    [
        (4, [3, 1, 0, 2]),
        (99, range(99)[::-1]),
        (999, [n if n % 3 else -n - 1 for n in range(1000)]),
        (999, range(1200)[::-1]),
    ],
    ids=["a short one", "sorted anew", "every third row changed", "grown and sorted anew"],
)
def test_a_file_with_most_rows_of_a_loaded_one_in_any_order_needs_a_label(db, load, tmp_path, count, lines):
    db.execute("CREATE TABLE t (n INT)")
    load(write(tmp_path / "a.csv", "n", *range(count)))
    for name in ("a.csv", "b.csv"):
        assert "--label" in load(write(tmp_path / name, "n", *lines), status=1)
    assert numbers(db) == list(range(count))
    load(tmp_path / "b.csv", "--label", "again")
    assert len(numbers(db)) == count + len(lines)
    db.execute("TRUNCATE t")
    load(tmp_path / "b.csv")
    assert numbers(db) == sorted(lines)


def test_a_file_that_was_sorted_anew_is_known_after_a_restore(start_cluster, tmp_path):
    old, new = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("old", "new"))
    old.sql("CREATE TABLE t (n INT)")
    deltrie("load", write(tmp_path / "a.csv", "n", *range(99)), "--table", "t", "--at", old.address).check_returncode()
    deltrie("dump", tmp_path / "dump", "--at", old.address).check_returncode()
    deltrie("load", tmp_path / "dump", "--at", new.address).check_returncode()
    done = deltrie("load", write(tmp_path / "a.csv", "n", *range(99)[::-1]), "--table", "t", "--at", new.address)
    assert "most of its rows" in done.stderr


def test_each_days_file_is_new_though_a_third_of_its_rows_never_change(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT, shop INT)")
    for day in range(1, 6):
        load(write(tmp_path / "sales.csv", "n,shop", *(f"{shop % 3 and day * 1000},{shop}" for shop in range(1, 300))))
    assert len(numbers(db)) == 5 * 299


def test_a_short_file_that_was_sorted_anew_needs_a_label_though_a_row_repeats(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    load(write(tmp_path / "a.csv", "n", 5, 2, 4, 2, 1, 3))
    assert "--label" in load(write(tmp_path / "b.csv", "n", 1, 2, 2, 3, 4, 5), status=1)


@pytest.mark.parametrize("values", [2, 15, 1_000])
def test_files_that_draw_their_rows_from_the_same_few_need_no_label(db, load, tmp_path, values):
    db.execute("CREATE TABLE t (n INT)")
    for seed in range(3):
        load(write(tmp_path / f"{seed}.csv", "n", *random.Random(seed).choices(range(values), k=10_000)))
    assert len(numbers(db)) == 30_000


@pytest.mark.parametrize(("count", "added"), [(2, 1), (5, 40), (50, 1)])
def test_a_short_file_with_new_rows_at_its_top_needs_a_label(db, load, tmp_path, count, added):
    db.execute("CREATE TABLE t (n INT)")
    load(write(tmp_path / "a.csv", "n", *range(count)))
    assert "--label" in load(write(tmp_path / "a.csv", "n", *range(-added, count)), status=1)
    assert numbers(db) == list(range(count))


@pytest.mark.parametrize("folders", [["on=monday", "on=tuesday"], ["month=1/day=2", "month=2/day=1"]])
def test_a_file_in_another_partition_is_another(db, load, tmp_path, folders):
    db.execute("CREATE TABLE t (n INT, month INT, day INT)")
    for folder in folders * 2:
        (tmp_path / folder).mkdir(parents=True, exist_ok=True)
        load(write(tmp_path / folder / "a.csv", "n", 7, 8))
    assert numbers(db) == [7, 7, 8, 8]


def test_a_load_that_has_stopped_goes_on_once_its_column_has_another_type(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    path = write(tmp_path / "a.csv", "n", *range(100_000), "100000.25", *range(100_001, 200_000))
    for _ in range(2):
        assert "rows are in" in load(path, status=1)
    db.execute("ALTER TABLE t ALTER n TYPE NUMERIC(12, 2)")
    for _ in range(2):
        load(path)
        assert numbers(db) == list(range(200_000))


def test_a_stopped_load_goes_on_after_its_file_and_its_type_have_both_changed(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    assert "rows are in" in load(write(tmp_path / "a.csv", "n", *range(100_000), "oops"), status=1)
    db.execute("ALTER TABLE t ALTER n TYPE NUMERIC(12, 2)")
    assert "--label" in load(write(tmp_path / "a.csv", "n", 0, -1, *range(2, 100_001)), status=1)
    for _ in range(2):
        load(write(tmp_path / "a.csv", "n", *range(100_000), "100000.25"))
        assert numbers(db) == list(range(100_001))


@pytest.mark.parametrize(("good", "is_later"), [(2, True), (50_000, False)])
def test_all_rows_get_the_time_of_the_run_that_loads_the_first(db, load, tmp_path, good, is_later):
    db.execute("CREATE TABLE t (n INT, loaded TIMESTAMPTZ DEFAULT now())")
    lines = ["n,_diff", *(f"{n},1" for n in range(good))]
    load(write(tmp_path / "a.csv", *lines, "oops,1"), status=1)
    [(between,)] = db.execute("SELECT now()")
    load(write(tmp_path / "a.csv", *lines, "0,-1"))
    assert numbers(db) == list(range(1, good))
    assert db.execute("SELECT DISTINCT loaded > %s FROM t", [between]).fetchall() == [(is_later,)]


@pytest.mark.parametrize("column", ["UUID PRIMARY KEY DEFAULT gen_random_uuid()", "TIMESTAMPTZ DEFAULT now()"])
def test_no_value_is_made_up_for_a_files_retraction(db, load, tmp_path, column):
    db.execute("CREATE TABLE t AS SELECT 7 AS n")
    db.execute(f"ALTER TABLE t ADD later {column}")
    assert "a retraction needs" in load(write(tmp_path / "a.csv", "n,_diff", "7,-1"), status=1)
    with (
        pytest.raises(psycopg.Error, match="a retraction needs"),
        db.cursor().copy("COPY t (n, _diff) FROM STDIN") as copy,
    ):
        copy.write("7\t-1\n")
    load(write(tmp_path / "b.csv", "n,_diff", "8,1"))
    assert numbers(db) == [7, 8]


def test_versions_of_a_file_that_gives_the_primary_key_replace_each_other(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT PRIMARY KEY)")
    for count in (99, 100):
        load(write(tmp_path / f"{count}.csv", "n", *range(count)))
    assert numbers(db) == list(range(100))


# The identities are from dumps of those releases.
@pytest.mark.parametrize("identity", ["8966d1d04e638c12c59766669d161fde", "d251df906939aeac1aca7a36fa93c7a2.0"])
def test_a_file_that_an_earlier_release_loaded_is_known(cluster, db, load, tmp_path, identity):
    sql = "CREATE TABLE t (id INT, name TEXT, token UUID DEFAULT gen_random_uuid(), added TEXT DEFAULT 'later')"
    table = {"name": "t", "is_table": True, "sql": sql, "edition": 2, "files": ["t.csv"], "loaded": [identity]}
    write(tmp_path / "t.csv", "id,name,token", '1,"Robert ""Bob"" Lee",85a5679f-4fe4-4f09-b787-63e9932767bf')
    write(tmp_path / "dump.json", json.dumps({"format": 3, "time": 1, "relations": [table]}))
    deltrie("load", tmp_path, "--at", cluster[0].address).check_returncode()
    assert "loaded before" in load(write(tmp_path / "drivers.csv", "id,name", '1,Robert "Bob" Lee'), status=1)
    assert db.execute("SELECT id FROM t").fetchall() == [(1,)]


@pytest.mark.parametrize("change", ["DROP note", "ALTER n TYPE DEC(9, 2)", "ADD more INT"])
def test_a_file_that_the_third_format_loaded_is_not_doubled_after_an_alter(cluster, db, load, tmp_path, change):
    table = {"name": "t", "is_table": True, "sql": "CREATE TABLE t (n INT, note TEXT)", "edition": 2}
    # The identity is from a dump of a4d8d79.
    table |= {"files": ["t.csv"], "loaded": ["d0c08110bfb00252119fa426c06cf735.0"]}
    write(tmp_path / "t.csv", "n,note", "1,", "2,")
    write(tmp_path / "dump.json", json.dumps({"format": 3, "time": 1, "relations": [table]}))
    deltrie("load", tmp_path, "--at", cluster[0].address).check_returncode()
    db.execute(f"ALTER TABLE t {change}")
    for name in ("monday.csv", "renamed.csv"):
        assert "--label" in load(write(tmp_path / name, "n", 1, 2), status=1)
    load(write(tmp_path / "tuesday.csv", "n", 1, 3))
    assert numbers(db) == [1, 1, 2, 3]


@pytest.mark.parametrize(
    ("kind", "old", "new"),
    [("JSON", "[ 0]", "[1]"), ("INT[]", "{ 0}", "{1}"), ("XML", "<a/>", "<b/>"), ("TEXT", "a", ""), ("TEXT", "", "a")],
)
def test_every_value_tells_a_new_file_from_one_that_the_third_format_loaded(cluster, db, load, tmp_path, kind, old, new):
    table = {"name": "t", "is_table": True, "sql": f"CREATE TABLE t (n INT, doc {kind})", "edition": 2}
    table |= {"files": ["t.csv"], "loaded": ["0" * 32 + ".0"]}
    write(tmp_path / "t.csv", "n,doc", f"1,{old}")
    write(tmp_path / "dump.json", json.dumps({"format": 3, "time": 1, "relations": [table]}))
    deltrie("load", tmp_path, "--at", cluster[0].address).check_returncode()
    assert "has its first rows" in load(tmp_path / "t.csv", status=1)
    load(write(tmp_path / "new.csv", "n,doc", *[f"1,{new}"] * 199))
    assert numbers(db) == [1] * 200


def test_a_file_that_the_third_format_loaded_is_known_though_its_first_row_is_gone(cluster, db, load, tmp_path):
    table = {"name": "t", "is_table": True, "sql": "CREATE TABLE t (n INT)", "edition": 2}
    table |= {"files": ["t.csv"], "loaded": ["0" * 32 + ".0"]}
    write(tmp_path / "t.csv", "n", *range(1, 99))
    write(tmp_path / "dump.json", json.dumps({"format": 3, "time": 1, "relations": [table]}))
    deltrie("load", tmp_path, "--at", cluster[0].address).check_returncode()
    assert "has its first rows" in load(write(tmp_path / "monday.csv", "n", *range(99)), status=1)
    load(write(tmp_path / "tuesday.csv", "n", 99, 98, *range(100, 200)))
    assert numbers(db) == sorted([98, *range(1, 200)])
    load(write(tmp_path / "corrections.csv", "n,_diff", "200,1", *(f"{n},-1" for n in range(1, 99))))
    assert numbers(db) == list(range(98, 201))


def test_a_value_counts_with_its_column_however_that_is_named_and_placed(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT, m INT)")
    load(write(tmp_path / "out.csv", "n,m", *(f"{n},{n + 500}" for n in range(99))))
    back = [f"{n + 500},{n}" for n in range(99)[::-1]]
    db.execute("ALTER TABLE t RENAME m TO other")
    assert "most of its rows" in load(write(tmp_path / "same.csv", "other,n", *back), status=1)
    load(write(tmp_path / "back.csv", "n,other", *back))
    assert len(numbers(db)) == 198


def test_a_file_that_has_grown_is_refused_though_a_column_was_renamed(db, load, tmp_path):
    db.execute("CREATE TABLE t (m INT)")
    load(write(tmp_path / "a.csv", "m", 1, 2))
    db.execute("ALTER TABLE t RENAME m TO n")
    assert "--label" in load(write(tmp_path / "a.csv", "n", 1, 2, 3), status=1)
    assert numbers(db) == [1, 2]


def test_a_file_that_is_read_by_a_corrected_option_replaces_its_rows_by_key(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT PRIMARY KEY, day DATE)")
    for order in ("mdy", "dmy"):
        load(write(tmp_path / "a.csv", "n,day", "1,03/04/2024"), "--date-order", order)
    assert db.execute("SELECT day::text FROM t").fetchall() == [("2024-04-03",)]


def test_a_file_that_was_refused_alone_is_loaded_beside_its_namesake(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    for last in (1, 2):
        (tmp_path / str(last)).mkdir()
        load(write(tmp_path / f"{last}/a.csv", "n", 0, last), status=last - 1)
    load(tmp_path)
    assert numbers(db) == [0, 0, 1, 2]


@pytest.mark.parametrize("change", ["DROP first", "DROP last", "DROP first; ALTER TABLE t RENAME depot TO hub"])
@pytest.mark.parametrize("count", [10, 2000])
def test_a_file_that_was_sorted_anew_is_known_after_a_column_was_dropped(db, load, tmp_path, change, count):
    db.execute("CREATE TABLE t (first INT, n INT, depot TEXT, last INT)")
    rows = [f"{n},d{n * 7}" for n in range(2 * count)]
    load(write(tmp_path / "monday.csv", "n,depot", *rows[:count]))
    db.execute(f"ALTER TABLE t {change}")
    names = "n,hub" if "hub" in change else "n,depot"
    again = write(tmp_path / "sorted.csv", names, *random.Random(1).sample(rows[:count], count))
    load(write(tmp_path / "tuesday.csv", names, *rows[count:]))
    assert "--label" in load(again, status=1)
    assert numbers(db) == list(range(2 * count))


@pytest.mark.parametrize("count", [10, 2000])
def test_a_file_is_known_without_its_column_that_was_dropped(db, load, tmp_path, count):
    db.execute("CREATE TABLE t (gone INT, n INT, day INT)")
    rows = [f"{n * 7},{n},1" for n in range(count)]
    load(write(tmp_path / "a.csv", "gone,n,day", *rows))
    db.execute("ALTER TABLE t DROP gone")
    assert "--label" in load(write(tmp_path / "b.csv", "gone,n,day", *rows[::-1]), "--ignore", "gone", status=1)
    for day in (2, 1):
        load(write(tmp_path / f"{day}.csv", "n,day", *(f"{n},{day}" for n in range(count)[::-1])), status=2 - day)
    assert len(numbers(db)) == 2 * count


@pytest.mark.parametrize("count", [10, 2000])
@pytest.mark.parametrize("change", ["type", "corrected", "other rows"])
def test_a_file_is_known_without_its_column_though_another_has_changed(db, load, tmp_path, change, count):
    db.execute("CREATE TABLE t (gone INT, n INT, price INT)")
    load(write(tmp_path / "a.csv", "gone,n,price", *(f"{n * 7},{n},{n % 5}" for n in range(count))))
    db.execute("ALTER TABLE t DROP gone, ALTER price TYPE DEC(9, 2)")
    rows = {
        "type": [f"{n},{n % 5}.00" for n in range(count)],
        "corrected": [f"{n},{n % 5 if n % 10 else 9}" for n in range(count)],
        "other rows": [f"{n},{n % 5}" for n in range(count // 20, count + 1)],
    }[change]
    again = write(tmp_path / "b.csv", "n,price", *random.Random(1).sample(rows, len(rows)))
    assert "--label" in load(again, status=1)
    assert numbers(db) == list(range(count))
    db.execute("UPDATE t SET price = -1")
    load(again)


@pytest.mark.parametrize("is_corrected", [False, True])
def test_a_file_may_retract_rows_that_were_loaded_before_a_column_was_dropped(db, load, tmp_path, is_corrected):
    db.execute("CREATE TABLE t (n INT, price INT, gone INT)")
    load(write(tmp_path / "a.csv", "n,price,gone", *(f"{n},{n % 5},0" for n in range(1000))))
    db.execute("ALTER TABLE t DROP gone")
    corrected = [f"{n},9,1" for n in range(0, 1000, 10) if is_corrected]
    load(write(tmp_path / "b.csv", "n,price,_diff", *(f"{n},{n % 5},-1" for n in range(1000)), *corrected))
    assert len(numbers(db)) == len(corrected)


@pytest.mark.parametrize("count", [10, 2000])
def test_the_same_values_in_another_column_are_new(db, load, tmp_path, count):
    db.execute("CREATE TABLE t (gone INT, n INT, debit INT, credit INT)")
    rows = [f"{n},{n * 7}" for n in range(count)]
    load(write(tmp_path / "a.csv", "n,debit", *rows))
    db.execute("ALTER TABLE t ADD note TEXT, DROP gone")
    load(write(tmp_path / "b.csv", "n,credit", *rows[::-1]))


@pytest.mark.parametrize("rest", [range(40_000, 150_000), []], ids=["mended", "had been cut short"])
def test_a_file_that_was_sorted_and_renamed_after_a_malformed_row_needs_a_label(db, load, tmp_path, rest):
    db.execute("CREATE TABLE t (n INT)")
    load(write(tmp_path / "a.csv", "n", *range(40_000), "1,2", *rest), status=1)
    load(write(tmp_path / "other.csv", "n", *range(150_000, 200_000)))
    assert "--label" in load(write(tmp_path / "b.csv", "n", *range(150_000)[::-1]), status=1)
    load(write(tmp_path / "a.csv", "n", *range(150_000)))
    assert "--label" in load(tmp_path / "b.csv", status=1)
    assert numbers(db) == list(range(200_000))


@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_malformed_file_keeps_no_other_out_once_it_is_finished_or_gone(db, load, tmp_path, is_emptied):
    db.execute("CREATE TABLE t (n INT)")
    files = [random.Random(seed).choices(range(15), k=50_000) for seed in range(3)]
    load(write(tmp_path / "0.csv", "n", *files[0], "1,2"), status=1)
    if is_emptied:
        db.execute("TRUNCATE t")
    for seed in range(is_emptied, 3):
        load(write(tmp_path / f"{seed}.csv", "n", *files[seed]))


def test_a_malformed_file_keeps_no_other_out_once_it_was_loaded_with_a_label(db, load, tmp_path):
    db.execute("CREATE TABLE t AS SELECT -1 AS n")
    files = [random.Random(seed).choices(range(15), k=50_000) for seed in range(2)]
    load(write(tmp_path / "0.csv", "n", *files[0], "1,2"), status=1)
    db.execute("DELETE FROM t WHERE n >= 0")
    load(write(tmp_path / "0.csv", "n", *files[0]), "--label", "again")
    load(write(tmp_path / "1.csv", "n", *files[1]))


@pytest.mark.parametrize("count", [10, 2000])
def test_a_file_that_was_sorted_anew_is_known_after_a_column_has_moved(db, load, tmp_path, count):
    db.execute("CREATE TABLE t (depot TEXT, n INT)")
    rows = [f"d{n * 7},{n}" for n in range(count)]
    load(write(tmp_path / "a.csv", "depot,n", *rows))
    db.execute("ALTER TABLE t ADD new TEXT")
    db.execute("UPDATE t SET new = depot")
    db.execute("ALTER TABLE t DROP depot; ALTER TABLE t RENAME new TO depot")
    assert "--label" in load(write(tmp_path / "b.csv", "depot,n", *rows[::-1]), status=1)
