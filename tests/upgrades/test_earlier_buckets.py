"""The second version put a summer's date in the bucket of the day before. Its tables keep that rule, and its views are mended."""

import pytest
from harness import deltrie, eventually
from samples import unpack
from samples.first_version import running
from samples.two_versions import ARCHIVE


def require_rows_can_be_removed(node):
    assert {"runs", "late"} <= set(node.status()["pinned"])
    assert node.sql("SELECT count(*) FROM runs UNION ALL SELECT count(*) FROM late") == [(2,), (1,)]
    node.sql("INSERT INTO runs (day, _diff) VALUES ('2031-07-07', -1)")
    node.sql("DELETE FROM runs WHERE day = '2031-07-08'; DELETE FROM late")
    assert node.sql("SELECT day FROM signed_rows('runs') UNION ALL SELECT day FROM signed_rows('late')") == []
    eventually(lambda: node.sql("SELECT * FROM weeks") == [("2031-07-07",)])


def test_a_folder_keeps_its_tables_buckets(tmp_path):
    with running(unpack(ARCHIVE, tmp_path)[0]) as node:
        eventually(lambda: "runs" in node.status()["pinned"])
        require_rows_can_be_removed(node)


@pytest.mark.parametrize(("command", "name"), [("restore", "backup"), ("load", "dump")])
def test_a_copy_keeps_its_tables_buckets(start_cluster, tmp_path, command, name):
    unpack(ARCHIVE, tmp_path)
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    done = deltrie(command, tmp_path / name, "--at", node.address)
    assert done.returncode == 0, done.stderr
    require_rows_can_be_removed(node)
