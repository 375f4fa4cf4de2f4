"""Backups and dumps between clusters of different versions."""

import json

import pytest
from harness import builds, eventually
from pyarrow import ArrowException, flight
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


@pytest.mark.parametrize("action", ["backup", "dump producers"])
@pytest.mark.parametrize("says", [{}, {"keeps_version": True}, {"version": 2}])
def test_the_command_of_an_earlier_release_saves_nothing(cluster, tmp_path, action, says):
    body = {"address": {"Folder": str(tmp_path)}, "verify": True, "as_of": 1} | says
    with cluster[0].flight() as client, pytest.raises(ArrowException, match="command of an earlier release"):
        list(client.do_action(flight.Action(action, json.dumps(body).encode())))
