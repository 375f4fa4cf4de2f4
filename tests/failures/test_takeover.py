"""Heirs take views over from snapshots, compute only what came after them, and believe none that is stale or damaged."""

import collections
import contextlib
import hashlib
import shutil
import time

import pytest
from harness import BINARY, eventually
from harness.faults import damage, files
from harness.shop import ROWS, Shop, has_saved_the_orders, size

pytestmark = pytest.mark.slow

TICKS = "#2"


@pytest.fixture
def shop(start_cluster):
    return Shop(start_cluster(nodes=4, workers=1))


def test_views_are_not_computed_again_after_a_failure_a_return_a_join_or_a_cold_start(shop):
    cluster = shop.cluster
    for event in (cluster[3].kill, cluster[3].start, cluster[1].restart, cluster.add_node, cluster.restart_all):
        shop.change()
        event()
        cluster.wait_settled()
        shop.check()
        assert not shop.was_recomputed(), event


def test_a_takeover_does_not_go_through_the_changes_since_the_checkpoint_again(shop):
    changed_rows = 20_000

    def work_updates():
        """Of each node that is up. The record of ticks is left out, since it grows with the time that passes."""
        return {
            node["address"]: sum(
                part["work_updates"] for worker in node["workers"] for part in worker["arrangements"] if part["id"] != TICKS
            )
            for node in shop.status()["nodes"]
            if node["up"]
        }

    def change_what_only_tails_have():
        before = shop.status()["time"]
        shop.run(f"UPDATE orders SET cents = cents + 1 WHERE id <= {changed_rows}")
        written = shop.status()["time"]
        eventually(lambda: shop.status()["time"] > written + 5000, what="several rounds of tails")
        status = shop.status()
        return status["checkpoint"] <= before and all(node["tail_bytes"] for node in status["nodes"])

    eventually(change_what_only_tails_have, what="a change that no checkpoint follows")
    before = work_updates()
    shop.cluster[3].kill()
    shop.cluster.wait_settled()
    shop.check()
    # Without tails, each of the views goes through a retraction and an insertion for each row.
    assert sum(work - before[node] for node, work in work_updates().items()) < changed_rows // 2
    assert not shop.was_recomputed()


def test_increments_that_replicas_work_out_are_the_same_as_their_owners_and_are_taken_over(shop):
    def change_and_see_all_derive():
        shop.run("UPDATE orders SET cents = (cents + 7) % 1000 WHERE id % 20 = 0")
        return all(node["derived_bytes"] for node in shop.status()["nodes"])

    eventually(change_and_see_all_derive, seconds=120, what="increments that every node works out")
    copies = collections.defaultdict(set)
    for path in (path for node in shop.cluster.nodes for path in files(node, "tables/*.snapshot")):
        with contextlib.suppress(FileNotFoundError):
            copies[path.stem.partition("-")[2]].add(hashlib.sha256(path.read_bytes()).digest())
    assert copies and all(len(digests) <= 1 for digests in copies.values())
    shop.cluster[3].kill()
    shop.cluster.wait_settled()
    shop.check()
    assert not shop.was_recomputed()


def test_a_node_that_returns_keeps_the_snapshots_that_are_still_good(shop):
    node = shop.cluster[3]
    node.kill()
    kept = set(files(node, "tables/*.snapshot"))
    shop.cluster.wait_whole()
    shop.change()
    node.start()
    shop.cluster.wait_settled()
    now = set(files(node, "tables/*.snapshot"))
    assert size(now & kept) > size(now - kept)
    shop.check()


def test_views_that_another_build_saved_are_taken_over(shop, tmp_path):
    other = shutil.copy(BINARY, tmp_path / "other-build")
    with open(other, "ab") as program:
        program.write(b"\0")
    shop.change()
    for node in shop.cluster.nodes:
        node.binary = other
    shop.cluster.restart_all()
    shop.check()
    assert not shop.was_recomputed()


@pytest.mark.parametrize("share", [0.1, 0.9], ids=["views", "tables"])
def test_damage_that_is_met_only_after_a_takeover_is_never_believed(shop, share):
    shop.change()
    for node in shop.cluster.nodes:
        node.kill()
    for path in files(shop.cluster[1], "tables/*.snapshot"):
        damage(path, share)
    for node in shop.cluster.nodes:
        node.start()
    eventually(lambda: "is damaged" in shop.cluster[1].log(), what="word of the damage")
    eventually(lambda: shop.cluster[0].sql("SELECT count(*) FROM orders") == [(ROWS,)], what="service")
    shop.cluster.wait_settled()
    shop.change()
    shop.check()


def damage_large_chunks(path):
    """Leaves the heads of the file's records whole, so that the damage is met only when rows are read."""
    data = path.read_bytes()
    marker, records = data[:8], []
    for record in data.split(marker)[1:]:
        head_end = 8 + int.from_bytes(record[:4], "little")
        is_large = len(record) - head_end > 4096
        records.append(record[:head_end] + b"\xff" * (len(record) - head_end) if is_large else record)
    path.write_bytes(marker + marker.join(records))


def test_the_status_is_given_while_the_rows_of_a_hot_key_are_damaged(start_cluster):
    cluster = start_cluster(workers=1)
    node = cluster[1]
    node.sql("CREATE TABLE orders (customer BIGINT NOT NULL, note TEXT) WITH (key = 'customer')")
    node.sql(f"INSERT INTO orders SELECT 7, md5(g::text) FROM generate_series(1, {ROWS // 10}) s (g)")
    eventually(lambda: node.status()["hot_keys"], what="a hot key")
    node.sql(f"INSERT INTO orders SELECT 7, md5(g::text) FROM generate_series({ROWS // 10 + 1}, {ROWS}) s (g)")
    eventually(lambda: all(map(has_saved_the_orders, cluster.nodes)), what="a checkpoint")
    for each in cluster.nodes:
        each.kill()
    for path in files(node, "tables/*.snapshot"):
        damage_large_chunks(path)
    for each in cluster.nodes:
        each.start()
    eventually(node.status)
    deadline = time.monotonic() + 60
    # Not `eventually`, which would pass over a failure.
    while node.status() and "is damaged" not in node.log():
        assert time.monotonic() < deadline
    eventually(lambda: cluster[0].sql("SELECT count(*) FROM orders") == [(ROWS,)], what="service")
    assert "panicked" not in node.log()


def test_an_owner_that_has_lost_its_snapshots_takes_the_views_from_the_other_replicas(shop):
    shop.change()
    for node in shop.cluster.nodes:
        node.kill()
    for path in files(shop.cluster[1], "tables/*.snapshot"):
        path.unlink()
    for node in shop.cluster.nodes:
        node.start()
    shop.cluster.wait_settled()
    shop.check()
    assert not shop.was_recomputed()
