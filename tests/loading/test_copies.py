"""Bytes that a table has are not loaded again under another name, by a link, or from beside a log of transactions."""

import json
import os
import shlex
import shutil
import subprocess

import pytest
from harness import BINARY, deltrie


@pytest.fixture
def load(cluster, db):
    """A function that loads into the table `t`, expects an exit `status`, and gives what was said."""
    db.execute("CREATE TABLE t (n INT, day TEXT)")

    def load(*words, status=0):
        done = deltrie("load", *words, "--table", "t", "--at", cluster[0].address)
        assert done.returncode == status, done.stdout + done.stderr
        return done.stdout + done.stderr

    return load


def write(path, *numbers):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(f"{line}\n" for line in ["n", *numbers]))
    return path


def numbers(db):
    return [n for (n,) in db.execute("SELECT n FROM t ORDER BY 1")]


@pytest.mark.parametrize("way", [os.rename, shutil.copy, os.link], ids=["renamed", "copied", "linked"])
def test_a_file_under_another_name_is_refused_and_keeps_no_other_out(db, load, tmp_path, way):
    load(write(tmp_path / "monday.csv", 1).parent)
    way(tmp_path / "monday.csv", tmp_path / "a.csv")
    write(tmp_path / "tuesday.csv", 2)
    assert "the same bytes were loaded" in load(tmp_path, status=1)
    assert numbers(db) == [1, 2]
    (tmp_path / "a.csv").rename(tmp_path / "_a.csv")
    load(tmp_path)
    assert numbers(db) == [1, 2]


@pytest.mark.parametrize("twin", ["tuesday.csv", "other/monday.csv"])
def test_a_file_that_only_has_anothers_bytes_is_loaded_with_the_label_that_is_advised(db, load, tmp_path, twin):
    write(tmp_path / "monday.csv", 1)
    write(tmp_path / twin, 1)
    [label] = [line[line.index("--label") :] for line in load(tmp_path, status=1).splitlines() if "--label" in line]
    assert numbers(db) == [1]
    load(tmp_path / twin, *shlex.split(label))
    write(tmp_path / "wednesday.csv", 2)
    load(tmp_path)
    assert numbers(db) == [1, 1, 2]


def test_no_later_file_passes_one_that_is_refused_if_the_table_has_a_key(db, load, tmp_path):
    db.execute("ALTER TABLE t ADD PRIMARY KEY (n)")
    for place, day in enumerate(["mon", "tue", "mon", "wed"]):
        (tmp_path / f"{place}.csv").write_text(f"n,day\n1,{day}\n")
    [label] = [line[line.index("--label") :] for line in load(tmp_path, status=1).splitlines() if "--label" in line]
    load(tmp_path / "2.csv", *shlex.split(label))
    load(tmp_path)
    assert db.execute("TABLE t").fetchall() == [(1, "wed")]


def test_files_without_rows_are_no_copies(db, load, tmp_path):
    write(tmp_path / "saturday.csv")
    write(tmp_path / "sunday.csv")
    write(tmp_path / "monday.csv", 1)
    load(tmp_path)
    assert numbers(db) == [1]


@pytest.mark.parametrize("emptying", ["DELETE FROM t WHERE n = 1", "TRUNCATE t; INSERT INTO t VALUES (0)"])
def test_an_emptied_table_takes_the_same_bytes_under_a_new_name_once(db, load, tmp_path, emptying):
    load(write(tmp_path / "0.csv", 1))
    for day in (1, 2):
        db.execute(emptying)
        load(write(tmp_path / f"{day}.csv", 1))
        load(write(tmp_path / f"copy of {day}.csv", 1), status=1)
        assert numbers(db).count(1) == 1


@pytest.mark.parametrize("clear", ["DROP TABLE t", "TRUNCATE t"])
def test_a_copy_is_refused_after_a_restore(cluster, db, load, tmp_path, clear):
    load(write(tmp_path / "a.csv", 1))
    deltrie("dump", tmp_path / "dump", "--at", cluster[0].address).check_returncode()
    db.execute(clear)
    deltrie("load", tmp_path / "dump", "--at", cluster[0].address).check_returncode()
    assert "the same bytes were loaded" in load(write(tmp_path / "b.csv", 1), status=1)


def test_of_copies_that_are_loaded_at_once_one_gets_in(cluster, db, load, tmp_path):
    paths = [write(tmp_path / f"{n}.csv", 1) for n in range(4)]
    runs = [subprocess.Popen([BINARY, "load", path, "--table", "t", "--at", cluster[0].address]) for path in paths]
    assert sorted(run.wait() for run in runs) == [0, 1, 1, 1]
    assert numbers(db) == [1]


@pytest.mark.parametrize("link", ["current", "latest"])
@pytest.mark.parametrize("is_loaded_first", [False, True])
def test_a_link_to_a_partition_is_that_partition(db, load, tmp_path, link, is_loaded_first):
    for n, day in enumerate(["mon", "tue"]):
        write(tmp_path / f"day={day}/part-0.csv", n)
        (tmp_path / link).unlink(missing_ok=True)
        (tmp_path / link).symlink_to(f"day={day}")
        for path in [tmp_path / link] * is_loaded_first + [tmp_path]:
            load(path)
    assert db.execute("SELECT * FROM t ORDER BY 1").fetchall() == [(0, "mon"), (1, "tue")]


def test_a_link_that_names_another_partition_than_its_targets_is_refused(db, load, tmp_path):
    write(tmp_path / "day=mon/part-0.csv", 1)
    (link := tmp_path / "day=latest").symlink_to("day=mon")
    assert "a name without =" in load(tmp_path, status=1)
    link.rename(tmp_path / "latest")
    load(tmp_path)
    assert db.execute("TABLE t").fetchall() == [(1, "mon")]


def test_a_link_in_a_partition_gives_its_target_that_partition(db, load, tmp_path):
    for day in ("mon", "tue"):
        (tmp_path / f"in/day={day}").mkdir(parents=True)
        (tmp_path / f"in/day={day}/part-0.csv").symlink_to(write(tmp_path / "store/object.csv", 1))
    load(tmp_path / "in")
    assert db.execute("SELECT * FROM t ORDER BY 2").fetchall() == [(1, "mon"), (1, "tue")]


@pytest.mark.parametrize("folder", ["lake/day=mon", "lake/day=mon/inner", "links", "links/monday"])
def test_no_folder_within_a_delta_table_is_loaded(db, load, tmp_path, folder):
    write(tmp_path / "lake/day=mon/inner/removed.csv", 1)
    kept = write(tmp_path / "lake/day=mon/inner/kept.csv", 2)
    (tmp_path / "lake/_delta_log").mkdir()
    (tmp_path / "lake/_delta_log/0.json").write_text(json.dumps({"remove": {"path": "day=mon/inner/removed.csv"}}))
    (tmp_path / "links").mkdir()
    (tmp_path / "links/monday").symlink_to(tmp_path / "lake/day=mon")
    assert "or name the files" in load(tmp_path / folder, status=1)
    load(kept)
    assert numbers(db) == [2]
