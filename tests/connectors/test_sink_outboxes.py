"""A sink that is far behind keeps only its own changes, and lets go of its tables' history."""

import contextlib
import hashlib

import psycopg
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from harness import deltrie, eventually
from harness.sinks import failure, now, postgres, times_in, wait_delivered  # noqa: F401

ROWS = 20_000
# History is heavy once it takes 2 MiB of such a node, which is less than one round's.
SMALL = ["--memory", "512MiB"]
TEXT = "repeat(md5(k || '/' || {}), 4)"


class Rounds:
    """Each changes every row of the table `t`. The view `v` has the first `shown`."""

    def __init__(self, node, shown):
        self.node, self.shown, self.count = node, shown, 0
        node.sql("CREATE TABLE t (k INT PRIMARY KEY, text TEXT)")
        node.sql(f"INSERT INTO t SELECT k, {TEXT.format(0)} FROM generate_series(1, {ROWS}) k")
        node.sql(f"CREATE MATERIALIZED VIEW v AS SELECT * FROM t WHERE k <= {shown}")

    def write(self):
        """Returns once the history before it is gone."""
        before = now(self.node)
        for _ in range(2):
            self.count += 1
            self.node.sql(f"UPDATE t SET text = {TEXT.format(self.count)}")

        def is_gone():
            with contextlib.suppress(psycopg.errors.SnapshotTooOld):
                return self.node.sql(f"SELECT k FROM t WHERE k = 1 AS OF {before}") is None
            return True

        eventually(is_gone, 120, "the end of the history")

    def rows(self, round, *diff):
        return [(k, hashlib.md5(f"{k}/{round}".encode()).hexdigest() * 4, *diff) for k in range(1, self.shown + 1)]

    def times(self):
        return [self.rows(0, 1)] + [sorted(self.rows(n, -1) + self.rows(n + 1, 1)) for n in range(self.count)]


def paused_sinks(node, topic, destination):
    destination.sql("CREATE TABLE v (k INT PRIMARY KEY, text TEXT, is_first BOOLEAN)")
    node.sql(f"CREATE SINK s FROM v INTO KAFKA ({topic.options})")
    node.sql(f"CREATE SINK p FROM v INTO POSTGRES (connection = '{destination.url}', table = 'v', key = 'k')")
    for _ in range(2):
        node.sql("INSERT INTO t VALUES (1000000, '') ON CONFLICT (k) DO UPDATE SET text = t.text || '.'")
        wait_delivered(node, sinks=2)
    # A new snapshot would reset it.
    destination.sql("UPDATE v SET is_first = true")
    alter_both(node, "PAUSE")


def alter_both(node, action):
    for name in "sp":
        node.sql(f"ALTER SINK {name} {action}")


def outboxes(node):
    """What each worker has of each."""
    workers = [worker for member in node.status()["nodes"] for worker in member["workers"]]
    return [it["stored_bytes"] for worker in workers for it in worker["arrangements"] if "outbox" in str(it["relation"])]


def test_an_outbox_outlasts_a_machines_loss_and_a_restart_of_all_and_is_then_emptied(start_cluster, broker, postgres):  # noqa: F811
    cluster, topic = start_cluster(workers=1, flags=SMALL), broker.topic()
    node = cluster[0]
    rounds = Rounds(node, shown=5_000)
    paused_sinks(node, topic, postgres)
    rounds.write()
    cluster[1].wipe()
    cluster[1].start()
    cluster.wait_whole()
    cluster.restart_all()
    rounds.write()
    for _ in range(2):
        alter_both(node, "RESUME")
        wait_delivered(node, sinks=2)
        assert list(times_in(topic).values()) == rounds.times()
        assert postgres.sql("SELECT * FROM v ORDER BY k") == rounds.rows(rounds.count, True)
        eventually(lambda: 0 < sum(outboxes(node)) < 100_000, what="empty outboxes")
        alter_both(node, "PAUSE")
        rounds.write()
    assert node.sql("SELECT relname FROM pg_class WHERE relname LIKE '%outbox%'") == []
    node.sql("DROP SINK s")
    node.sql("DROP SINK p")
    node.sql("DROP TABLE t CASCADE")
    eventually(lambda: not outboxes(node), what="the end of the outboxes")


def test_an_outbox_counts_towards_the_quota_and_stays_out_of_backups(start_cluster, broker, postgres, tmp_path):  # noqa: F811
    node, topic = start_cluster(workers=1, flags=SMALL)[0], broker.topic()
    rounds = Rounds(node, shown=5_000)
    paused_sinks(node, topic, postgres)
    rounds.write()
    restored = start_cluster("restored", nodes=1, flags=["--copies", 1])[0]
    for command, at in (("backup", node), ("restore", restored)):
        done = deltrie(command, tmp_path / "backup", "--at", at.address)
        assert done.returncode == 0, done.stderr
    assert restored.sql("SELECT * FROM v ORDER BY k") == rounds.rows(rounds.count)
    rounds.write()
    alter_both(node, "SET (quota = '100KiB')")
    eventually(lambda: sum(outboxes(node)) < 100_000, what="the end of the backlogs")
    alter_both(node, "RESUME")
    assert "quota" in failure(node)
    wait_delivered(node)
    assert postgres.sql("SELECT * FROM v ORDER BY k") == rounds.rows(rounds.count, None)


def test_a_sink_whose_server_hangs_gets_an_outbox(start_cluster, postgres):  # noqa: F811
    node = start_cluster(workers=1, flags=SMALL)[0]
    rounds = Rounds(node, shown=100)
    postgres.sql("CREATE TABLE v (k INT PRIMARY KEY, text TEXT, is_first BOOLEAN)")
    node.sql(f"CREATE SINK p FROM v INTO POSTGRES (connection = '{postgres.url}', table = 'v', key = 'k')")
    wait_delivered(node)
    postgres.sql("UPDATE v SET is_first = true")
    with psycopg.connect(postgres.url) as locker:
        locker.execute("LOCK v")
        rounds.write()
        eventually(lambda: node.sql("SELECT state FROM system.sinks") == [("stalled",)])
    wait_delivered(node)
    assert postgres.sql("SELECT * FROM v ORDER BY k") == rounds.rows(rounds.count, True)


def test_a_kafka_sink_that_is_down_before_its_first_snapshot_gets_an_outbox_with_that(start_cluster, broker):
    cluster, topic = start_cluster(workers=1, flags=SMALL), broker.topic(config={"max.message.bytes": "100"})
    node = cluster[0]
    rounds = Rounds(node, shown=1_000)
    node.sql(f"CREATE SINK s FROM v INTO KAFKA ({topic.options})")
    assert "max.message.bytes" in failure(node)
    rounds.write()
    cluster.restart_all()
    usual = ConfigEntry("max.message.bytes", None, incremental_operation=AlterConfigOpType.DELETE)
    roomy = ConfigResource("topic", topic.name, incremental_configs=[usual])
    admin = AdminClient(broker.settings)
    admin.incremental_alter_configs([roomy])[roomy].result(30)
    wait_delivered(node)
    assert list(times_in(topic).values()) == rounds.times()
    eventually(lambda: 0 < sum(outboxes(node)) < 100_000, what="an empty outbox")


def test_an_outbox_has_a_change_of_type_like_any_other(start_cluster, broker, postgres):  # noqa: F811
    node, topic = start_cluster(workers=1, flags=SMALL)[0], broker.topic()
    rounds = Rounds(node, ROWS)
    node.sql("DROP MATERIALIZED VIEW v; ALTER TABLE t ADD n INT DEFAULT 1")
    postgres.sql("CREATE TABLE t (k INT PRIMARY KEY, text TEXT, n NUMERIC, is_first BOOLEAN)")
    node.sql(f"CREATE SINK s FROM t INTO KAFKA ({topic.options}, envelope = 'upsert')")
    node.sql(f"CREATE SINK p FROM t INTO POSTGRES (connection = '{postgres.url}', table = 't')")
    wait_delivered(node, sinks=2)
    postgres.sql("UPDATE t SET is_first = true")
    alter_both(node, "PAUSE")
    rounds.write()
    node.sql("ALTER TABLE t ALTER n TYPE BIGINT")
    rounds.write()
    alter_both(node, "RESUME")
    wait_delivered(node, sinks=2)
    assert postgres.sql("SELECT * FROM t ORDER BY k") == rounds.rows(rounds.count, 1, True)
    assert [entry["messages"] for entry in topic.progress().values() if entry["messages"]] == [ROWS] * (1 + rounds.count)
