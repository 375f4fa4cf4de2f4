"""A staged write that does not fit on the disks is rolled back."""

import itertools
import shutil

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.following import Following
from harness.memory import texts
from harness.network import in_namespace
from harness.observed import is_awaited
from harness.small_disks import DISK_MB, TABLE, node_with_small_disks
from harness.upstream import Upstream


def insert(from_mb, to_mb):
    return f"INSERT INTO t SELECT id, repeat(md5(id::TEXT), 32) FROM generate_series({from_mb}001, {to_mb}000) id"


@in_namespace
def test_a_write_that_is_larger_than_the_disks_leaves_them_empty(request, tmp_path, start_cluster):
    node = node_with_small_disks(tmp_path, start_cluster)
    with Upstream() as upstream:
        source = Following(node, upstream).create(TABLE)
        upstream.sql(insert(0, DISK_MB))
        eventually(lambda: "disk is full" in (source.state()[1] or ""), 120)
        node.sql("ALTER SOURCE shop PAUSE")
    eventually(lambda: shutil.disk_usage(node.dir).used < DISK_MB // 3 << 20, 90, "the rollback")
    eventually(lambda: node.sql(insert(0, 1)) is None, what="room for a smaller write")
    assert node.sql("SELECT count(*) FROM shop.t") == [(0,)]


@in_namespace
def test_a_source_gets_past_a_new_column_though_the_backlog_before_it_does_not_fit(request, tmp_path, start_cluster):
    node = node_with_small_disks(tmp_path, start_cluster)
    with Upstream() as upstream:
        Following(node, upstream).create(TABLE)
        node.sql("ALTER SOURCE shop PAUSE")
        eventually(lambda: not upstream.sql("SELECT 1 FROM pg_replication_slots WHERE active"))
        upstream.sql(insert(0, 1))
        for _ in range(2 * DISK_MB):
            upstream.sql("UPDATE t SET pad = repeat(md5(random()::TEXT), 32)")
        upstream.sql("ALTER TABLE t ADD n INT DEFAULT 1")
        upstream.sql("INSERT INTO t VALUES (0)")
        node.sql("ALTER SOURCE shop RESUME")
        eventually(lambda: node.sql("SELECT count(*) FROM shop.t") == [(1001,)], 240, "the source")
        assert node.sql("SELECT * FROM shop.t ORDER BY id") == upstream.sql("SELECT * FROM t ORDER BY id")


@in_namespace
def test_a_deletion_that_does_not_fit_can_be_done_in_parts(request, tmp_path, start_cluster):
    node = node_with_small_disks(tmp_path, start_cluster)
    for first in range(0, 80, 4):
        node.sql(insert(first, first + 4))
    with pytest.raises(psycopg.errors.DiskFull):
        node.sql("DELETE FROM t")
    for last in range(10_000, 80_000, 10_000):
        eventually(lambda last=last: node.sql(f"DELETE FROM t WHERE id <= {last}") is None, 90, "room to delete")
    assert node.sql("SELECT min(id), count(*) FROM t") == [(70_001, 10_000)]


@in_namespace
def test_a_staged_deletion_is_rolled_back_after_others_have_filled_the_disks(request, tmp_path, start_cluster):
    node = node_with_small_disks(tmp_path, start_cluster, disk_mb=700)
    node.sql("CREATE TABLE other (pad TEXT)")
    for first in range(0, 96, 4):
        node.sql(insert(first, first + 4))
    with node.connect() as deleter:
        deleter.execute("BEGIN; DELETE FROM t")
        with pytest.raises(pa.ArrowException, match="disk|no room"), Producer(node, "other") as producer:
            for seq in itertools.count(1):
                producer.write(seq, {"pad": texts(100, 10_000)})
        deleter.execute("ROLLBACK")
    eventually(lambda: not is_awaited(node, "t"), 90, "the rollback")
    assert node.sql("SELECT count(*) FROM t") == [(96_000,)]
