"""What was loaded and produced before there were labels and wide hashes is not doubled."""

import json

import pyarrow as pa
import pytest
from harness import Producer, deltrie, expect_status
from samples import unpack
from samples.unlabelled import ARCHIVE, BATCHES, FILES, load, running

# From dumps of 7f0a0307: the marks of monday.csv with the row 1, and of export.csv with 1, 2 and 3 under --label january.
MONDAY = ["725b00c093b2a082", "done b7d304dfe457ecf76034849fe4dc1862", "file b7d304dfe457ecf76034849fe4dc1862"]
JANUARY = ["6353f645306ad3cb", "done abba91588c0414d8c0e11ecdad238c73", "file abba91588c0414d8c0e11ecdad238c73"]
JANUARY += ["start b907174005334354cf3e7d4d97627c3a 0"]


def counts(node):
    return dict(node.sql("SELECT n, count(*) FROM t GROUP BY n"))


def check_batches(node):
    def send(seq, batch):
        with Producer(node, "latest", "loader") as producer:
            return producer.write(seq, batch)["duplicate"]

    assert send(1, BATCHES[0]) and send(2, BATCHES[1])
    with expect_status("FAILED_PRECONDITION"):
        send(2, BATCHES[0])
    assert not send(3, BATCHES[0])
    # Only the hash of the rows as the table took them knows this form.
    assert send(2, BATCHES[1] | {"n": pa.array([2.0])}) and send(3, BATCHES[0] | {"n": pa.array([1.0])})
    # And only that of the rows as they were sent knows them from here on.
    node.sql("ALTER TABLE latest ALTER n TYPE NUMERIC(9, 2)")
    assert send(2, BATCHES[1]) and send(3, BATCHES[0])
    assert node.sql("SELECT count(*) FROM latest") == [(3,)]


def check_loads(node, folder):
    before = counts(node)
    assert before == {1: 1, 2: 1, 3: 1, 4: 1, 5: 32_768, 6: 32_768}
    changed = [("whole.csv", [1, 2, 7]), ("whole.csv", [2, 1]), ("malformed.csv", [7, *[6] * 40_000])]
    for name, lines in [*changed, ("labelled.csv", FILES["labelled.csv"]), ("new.csv", [8])]:
        assert "--label" in load(node, folder, name, lines).stderr
    assert "has used its label" in load(node, folder, "labelled.csv", [7, 3], "--label", "old").stderr
    for name, *options in [["whole.csv"], ["shop=1/part.csv"], ["labelled.csv", "--label", "old"]]:
        assert "Added nothing" in load(node, folder, name, FILES[name], *options).stdout
    assert "was used for other bytes" in load(node, folder, "whole.csv", [2, 1]).stderr
    assert counts(node) == before
    for _ in range(2):
        for name, lines in [("interrupted.csv", FILES["interrupted.csv"]), ("malformed.csv", [6] * 40_001)]:
            load(node, folder, name, lines).check_returncode()
        load(node, folder, "new.csv", [8], "--label", "new").check_returncode()
        assert counts(node) == before | {5: 40_000, -5: 1, 6: 40_001, 8: 1}
    # No earlier row outlasts this, so no file can double one.
    node.sql("TRUNCATE t; INSERT INTO t VALUES (9)")
    load(node, folder, "newer.csv", [10]).check_returncode()
    assert counts(node) == {9: 1, 10: 1}


# One test, since the sample's node has a fixed port.
def test_earlier_batches_and_loads_are_known_in_their_cluster_and_after_a_restore(cluster, tmp_path):
    with running(unpack(ARCHIVE, tmp_path)[0]) as node:
        deltrie("dump", tmp_path / "dump", "--at", node.address).check_returncode()
        check_batches(node)
        check_loads(node, tmp_path)
    deltrie("load", tmp_path / "dump", "--at", cluster[0].address).check_returncode()
    cluster[0].sql('DROP PRODUCER "loader"')
    before = counts(cluster[0])
    assert "Added nothing" in load(cluster[0], tmp_path, "whole.csv", FILES["whole.csv"]).stdout
    for name in ("interrupted.csv", "malformed.csv"):
        assert "--label" in load(cluster[0], tmp_path, name, FILES[name][:-1] + [-5]).stderr
    assert counts(cluster[0]) == before


def restore_marks(node, folder, rows, marks):
    table = {"name": "t", "is_table": True, "sql": "CREATE TABLE t (n INT)", "edition": 2, "files": ["t.csv"], "loaded": marks}
    folder.mkdir()
    (folder / "t.csv").write_text("".join(f"{line}\n" for line in ["n", *rows]))
    (folder / "dump.json").write_text(json.dumps({"format": 3, "time": 1, "relations": [table]}))
    deltrie("load", folder, "--at", node.address).check_returncode()


def test_a_folder_can_grow_after_its_files_were_restored_from_a_release_without_labels(cluster, tmp_path):
    restore_marks(cluster[0], tmp_path / "dump", [1], MONDAY)
    (days := tmp_path / "days").mkdir()
    for name, n in [("monday.csv", 1), ("friday.csv", 2), ("copy.csv", 1)]:
        (days / name).write_text(f"n\n{n}\n")
        done = deltrie("load", days, "--table", "t", "--at", cluster[0].address)
        assert done.returncode == (name == "copy.csv"), done.stderr
    assert counts(cluster[0]) == {1: 1, 2: 1}


@pytest.mark.parametrize(("name", "lines"), [("export.csv", [3, 2, 1]), ("renamed.csv", [1, 2, 3])])
def test_a_label_that_a_release_without_labels_has_used_stays_used(cluster, tmp_path, name, lines):
    restore_marks(cluster[0], tmp_path / "dump", [1, 2, 3], JANUARY)
    assert "has used its label" in load(cluster[0], tmp_path, name, lines, "--label", "january").stderr
    load(cluster[0], tmp_path, name, lines, "--label", "february").check_returncode()
    assert counts(cluster[0]) == {1: 2, 2: 2, 3: 2}
