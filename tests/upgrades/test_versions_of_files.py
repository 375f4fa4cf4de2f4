"""Backups and dumps between clusters of different versions."""

from harness import builds, eventually
from random_ddl.trial import copy


def test_what_a_later_version_saved_is_not_restored(start_cluster, tmp_path):
    later, earlier = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1]) for name in ("later", "earlier"))
    version = earlier[0].status()["version"]
    later[0].binary = builds.with_next_version(tmp_path / "next")
    later[0].restart()
    eventually(lambda: later.wait_ready()[0].status()["version"] > version)
    later[0].sql("CREATE TABLE t (n INT)")
    for way in ("backup", "dump"):
        assert "Upgrade all its nodes first" in copy(way, later[0], earlier[0], tmp_path).stderr
    assert earlier[0].sql("SELECT name FROM pg_catalog.pg_definitions") == []
    later[0].binary.unlink()
