"""A file's rows are loaded once, whatever has become of the file or its table, and whichever release loaded it."""

import json
import shlex
import subprocess

import psycopg
import pytest
from harness import BINARY, deltrie, eventually
from pyarrow import flight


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


def advice(refusal):
    """The option that a refusal says to type."""
    return shlex.split(refusal[refusal.rindex("--label") :])


def test_a_repeat_says_that_it_added_nothing_and_how_to_load_again(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    load(path := write(tmp_path / "a.csv", "n", 1, 2))
    db.execute("DELETE FROM t WHERE n = 1")
    said = load(path)
    assert "Added nothing" in said and numbers(db) == [2]
    db.execute("DELETE FROM t")
    assert "added nothing" in load(path, status=1)
    for _ in range(2):
        load(path, *advice(said))
        assert numbers(db) == [1, 2]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
@pytest.mark.parametrize("lines", [[1, 2, 3], [2, 1], [7], ["1\r", "2\r"]], ids=["grown", "sorted", "new", "saved again"])
def test_other_bytes_under_a_used_name_are_refused_until_they_have_a_label(db, load, tmp_path, lines, key):
    db.execute(f"CREATE TABLE t (n INT {key})")
    load(write(tmp_path / "it's a.csv", "n", 1, 2))
    path = write(tmp_path / "it's a.csv", "n", *lines)
    refusal = load(path, status=1)
    assert numbers(db) == [1, 2]
    load(path, *advice(refusal))
    assert "Added nothing" in load(tmp_path)
    both = [1, 2, *map(int, lines)]
    assert numbers(db) == sorted(set(both) if key else both)


def test_a_label_takes_the_place_of_a_name(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    load(write(tmp_path / "a.csv", "n", 1), "--label", "monday")
    assert "Added nothing" in load(write(tmp_path / "b.csv", "n", 1), "--label", "monday")
    assert "the label monday was used" in load(write(tmp_path / "c.csv", "n", 2), "--label", "monday", status=1)
    assert "the same bytes were loaded" in load(write(tmp_path / "d.csv", "n", 1), status=1)
    assert numbers(db) == [1]


def test_another_file_with_the_same_rows_is_loaded(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    for path in (write(tmp_path / "a.csv", "n", 1), write(tmp_path / "b.csv", "n", "01"), write(tmp_path / "a.jsonl", '{"n": 1}')):
        load(path)
    assert numbers(db) == [1, 1, 1]


@pytest.mark.parametrize("label", [[], ["--label", "all"]])
def test_a_folder_of_namesakes_is_loaded_once_as_it_grows_and_moves(db, load, tmp_path, label):
    db.execute("CREATE TABLE t (n INT)")
    for month, n in [("may", 1), ("june", 2), ("april", "01"), ("july", 3)]:
        (tmp_path / "in" / month).mkdir(parents=True)
        write(tmp_path / "in" / month / "part-0.csv", "n", n)
        load(tmp_path / "in", *label)
    moved = (tmp_path / "in").rename(tmp_path / "moved")
    for paths in ([moved], [moved / "july"], sorted(moved.glob("*/*"), reverse=True)):
        assert "Loaded" not in load(*paths, *label)
    write(moved / "june/part-0.csv", "n", 2, 4)
    assert "june" in load(moved, *label, status=1)
    assert numbers(db) == [1, 1, 2, 3]


def test_an_emptied_table_takes_other_bytes_under_a_used_name(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    for day in range(3):
        db.execute("TRUNCATE t")
        for _ in range(2):
            load(write(tmp_path / "today.csv", "n", day))
        load(write(tmp_path / "today.csv", "n", day, 9), status=1)
        assert numbers(db) == [day]


def test_standard_input_has_the_name_of_its_file(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    for n in (1, 2, 1):
        with write(tmp_path / f"{n}.csv", "n", n).open() as file:
            words = ["load", "/dev/stdin", "--format", "csv", "--table", "t", "--at", cluster[0].address]
            subprocess.run([BINARY, *words], stdin=file, check=True)
    assert numbers(db) == [1, 2]


def test_of_two_files_that_want_one_label_at_once_one_is_loaded(cluster, db, tmp_path):
    db.execute("CREATE TABLE t AS SELECT -1 AS n")
    paths = [write(tmp_path / f"{n}.csv", "n", *[n] * 50_000) for n in range(4)]
    words = ["--table", "t", "--label", "today", "--at", cluster[0].address]
    runs = [subprocess.Popen([BINARY, "load", path, *words]) for path in paths]
    [winner] = [n for n, run in enumerate(runs) if run.wait() == 0]
    assert numbers(db) == [-1] + [winner] * 50_000


@pytest.mark.parametrize("bad", ["oops", "1,2", "0.25"])
def test_a_bad_row_leaves_nothing_so_any_correction_is_loaded_once(db, load, tmp_path, bad):
    db.execute("CREATE TABLE t (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n INT); INSERT INTO t (n) VALUES (-1)")
    assert "loaded nothing" in load(write(tmp_path / "a.csv", "n", *range(70_000), bad), status=1)
    assert numbers(db) == [-1]
    db.execute("ALTER TABLE t ALTER n TYPE NUMERIC(12, 2)")
    for _ in range(2):
        load(write(tmp_path / "a.csv", "n", *range(70_001)[::-1]))
        assert numbers(db) == list(range(-1, 70_001))


def test_all_rows_get_the_time_of_the_run_that_loads_the_first(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT, loaded TIMESTAMPTZ DEFAULT now())")
    lines = ["n,_diff", *(f"{n},1" for n in range(50_000))]
    load(write(tmp_path / "a.csv", *lines, "oops,1"), status=1)
    [(between,)] = db.execute("SELECT now()")
    load(write(tmp_path / "a.csv", *lines, "0,-1"))
    assert numbers(db) == list(range(1, 50_000))
    assert db.execute("SELECT DISTINCT loaded > %s FROM t", [between]).fetchall() == [(True,)]


def test_a_file_that_is_read_by_a_corrected_option_needs_a_label(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT PRIMARY KEY, day DATE)")
    load(path := write(tmp_path / "a.csv", "n,day", "1,03/04/2024"), "--date-order", "mdy")
    load(path, "--date-order", "dmy", *advice(load(path, "--date-order", "dmy", status=1)))
    assert db.execute("SELECT day::text FROM t").fetchall() == [("2024-04-03",)]


@pytest.mark.parametrize("change", ["ADD note TEXT", "DROP shop", "ALTER shop SET DEFAULT 2", "ALTER n TYPE DEC(9, 2)"])
def test_a_folder_is_not_doubled_after_its_table_was_altered(db, load, tmp_path, change):
    db.execute("CREATE TABLE t (n INT, shop INT DEFAULT 1)")
    write(tmp_path / "monday.csv", "n", 1, 2)
    load(tmp_path)
    db.execute(f"ALTER TABLE t {change}")
    write(tmp_path / "tuesday.csv", "n", 3)
    load(tmp_path)
    assert numbers(db) == [1, 2, 3]


@pytest.mark.parametrize("folders", [["on=monday", "on=tuesday"], ["month=1/day=2", "month=2/day=1"]])
def test_a_file_in_another_partition_is_another(db, load, tmp_path, folders):
    db.execute("CREATE TABLE t (n INT, month INT, day INT)")
    for folder in folders * 2:
        (tmp_path / folder).mkdir(parents=True, exist_ok=True)
        load(write(tmp_path / folder / "a.csv", "n", 7, 8))
    assert numbers(db) == [7, 7, 8, 8]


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
    assert "--label" in load(write(tmp_path / "drivers.csv", "id,name", '1,Robert "Bob" Lee'), status=1)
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
    path = write(tmp_path / "tuesday.csv", "n", 1, 3)
    load(path, *advice(load(path, status=1)))
    assert numbers(db) == [1, 1, 2, 3]


def test_a_file_that_has_grown_is_refused_though_a_column_was_renamed(db, load, tmp_path):
    db.execute("CREATE TABLE t (m INT)")
    load(write(tmp_path / "a.csv", "m", 1, 2))
    db.execute("ALTER TABLE t RENAME m TO n")
    assert "--label" in load(write(tmp_path / "a.csv", "n", 1, 2, 3), status=1)
    assert numbers(db) == [1, 2]


def test_a_file_that_was_refused_alone_is_loaded_beside_its_namesake(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    for last in (1, 2):
        (tmp_path / str(last)).mkdir()
        load(write(tmp_path / f"{last}/a.csv", "n", 0, last), status=last - 1)
    load(tmp_path)
    assert numbers(db) == [0, 0, 1, 2]


def test_a_file_that_has_grown_since_it_was_loaded_with_a_label_is_refused_by_its_name(db, load, tmp_path):
    db.execute("CREATE TABLE t (n INT)")
    write(tmp_path / "a.csv", "n", 1)
    write(tmp_path / "b.csv", "n", 2)
    load(tmp_path, "--label", "january")
    write(tmp_path / "b.csv", "n", 2, 3)
    assert "the label b.csv was used" in load(tmp_path, status=1)
    assert numbers(db) == [1, 2]


@pytest.mark.parametrize("names", [["."], ["may.csv", "latest.csv"], ["latest.csv", "may.csv"]], ids=" ".join)
def test_a_link_and_its_target_are_one_file(db, load, tmp_path, names):
    db.execute("CREATE TABLE t (n INT)")
    (tmp_path / "latest.csv").symlink_to(write(tmp_path / "may.csv", "n", 1))
    for name in names:
        load(tmp_path / name)
    write(tmp_path / "may.csv", "n", 1, 2)
    for name in names:
        load(tmp_path / name, status=1)
    assert numbers(db) == [1]


def test_a_label_is_not_taken_from_a_load_whose_first_rows_are_on_their_way_to_an_empty_table(cluster, db, tmp_path):
    def claims():
        body = {"as_of": db.execute("SELECT current_tick()").fetchone()[0], "version": cluster[0].status()["version"]}
        with cluster[0].flight() as client:
            producers = client.do_action(flight.Action("dump producers", json.dumps(body).encode()))
            return sum(b" used " in producer.body.to_pybytes() for producer in producers)

    db.execute("CREATE TABLE t (n INT)")
    for n in (1, 2):
        (tmp_path / str(n)).mkdir()
    paths = [write(tmp_path / f"{n}/today.csv", "n", n) for n in (1, 2)]
    words = ["--table", "t", "--at", cluster[0].address]
    with cluster[0].connect() as holder:
        holder.execute("BEGIN; LOCK TABLE t")
        before = claims()
        runs = [subprocess.Popen([BINARY, "load", paths[0], *words])]
        eventually(lambda: claims() > before)
        runs.append(subprocess.Popen([BINARY, "load", paths[1], *words]))
        eventually(lambda: runs[1].poll() is not None or claims() > before + 1)
        holder.execute("ROLLBACK")
    assert [run.wait() for run in runs] == [0, 1]
    assert numbers(db) == [1]
