"""A source goes over to a standby that is set up as the manual says."""

import shutil

from harness import eventually
from harness.following import Following
from harness.upstream import Upstream


def test_a_source_does_not_get_ahead_of_a_standby_that_then_takes_over(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    keeps_slots = {"sync_replication_slots": "on", "hot_standby_feedback": "on"}
    with Upstream(18) as primary, Upstream(18, **keeps_slots) as standby:
        standby.crash()
        shutil.rmtree(standby.folder / "data")
        copy = ["-D", "data", "-R", "-C", "-S", "second", "-c", "fast", "-d", primary.url]
        assert standby._spawn("pg_basebackup", *copy).wait() == 0
        standby.start()
        primary.sql("ALTER SYSTEM SET synchronized_standby_slots = 'second'")
        primary.sql("SELECT pg_reload_conf()")
        source = Following(node, primary).create("CREATE TABLE t (id serial PRIMARY KEY)")

        def has_slot():
            primary.sql("INSERT INTO t DEFAULT VALUES; SELECT pg_log_standby_snapshot()")
            return standby.sql("SELECT synced AND NOT temporary FROM pg_replication_slots") == [(True,)]

        eventually(has_slot, 120)
        source.check_equal()
        standby.crash()
        primary.sql("INSERT INTO t VALUES (-1)")
        primary.sql("CHECKPOINT")
        waits = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'WaitForStandbyConfirmation'"
        eventually(lambda: primary.sql(waits))
        primary.crash()
        standby.start()
        standby.sql("SELECT pg_promote()")
        standby.sql("INSERT INTO t VALUES (-2)")
        node.sql(f"ALTER SOURCE shop SET (connection = '{standby.url}')")
        eventually(lambda: node.sql("SELECT id FROM shop.t ORDER BY 1") == standby.sql("SELECT id FROM t ORDER BY 1"))
