"""TPC-H on a real cluster, at a small scale. `benchmarks.tpch` runs the same at any."""

from benchmarks import tpch
from benchmarks.rig import Rig


def test_all_22_views_equal_duckdb_through_changes_to_every_table(cluster):
    rig = Rig(cluster)
    tpch.load(rig, 0.01)
    tpch.check_all(rig, rounds=2)
