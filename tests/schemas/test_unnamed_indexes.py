"""An index that was given no name keeps the one that it got."""

from harness import deltrie


def test_a_unique_index_with_no_name_can_be_dumped(cluster, db, tmp_path):
    db.execute("SET unenforced_constraints = accept; CREATE TABLE u (a INT); CREATE UNIQUE INDEX ON u (a)")
    done = deltrie("dump", tmp_path / "dump", "--at", cluster[0].address)
    assert done.returncode == 0, done.stderr
