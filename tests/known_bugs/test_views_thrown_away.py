"""Views are computed from their tables, though their last owners had them, or a checkpoint could have."""

import os
import shutil
import time

from harness.faults import files, preload
from harness.known import KnownIssue, comes, known_issue
from harness.network import in_namespace, shell
from harness.shop import Shop

pytestmark = known_issue

FLAGS = ["--memory", "2GiB"]


def change_and_save(shop, quarter):
    """Says whether a checkpoint came."""
    before = shop.status()["time"]
    shop.run(f"UPDATE orders SET cents = cents + 1 WHERE id % 4 = {quarter}")
    return comes(lambda: shop.status()["checkpoint"] > before, 45)


def judge(shop):
    """Waits for the symptom, or until the shards have settled. The answers must be right either way."""

    def was_recomputed():
        return any("a view is computed from its tables" in node.log() for node in shop.cluster.nodes)

    def is_settled():
        status = shop.status()
        is_still = status["ready"] and status["shards_moving"] == status["shards_short_of_copies"] == 0
        return is_still and sum(node["up"] for node in status["nodes"]) == len(shop.cluster.running())

    comes(lambda: was_recomputed() or is_settled(), 30)
    # A move may begin a moment after all has looked settled.
    comes(was_recomputed, 5)
    shop.cluster.wait_ready()
    shop.check()
    if was_recomputed():
        raise KnownIssue("a view is computed from its tables")


def shop_with_a_crowded_disk(tmp_path, start_cluster):
    """Another program's file leaves 200 MiB, which is room for every write, and for all the views many times."""
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster/node-1").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=900m", "disk", disk)
    shop = Shop(start_cluster(nodes=4, workers=1, flags=FLAGS))
    with open(disk / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - (200 << 20))
    time.sleep(3)
    return shop, disk / "filler"


@in_namespace
def test_views_are_saved_again_once_a_disk_has_its_room_back(request, tmp_path, start_cluster):
    shop, filler = shop_with_a_crowded_disk(tmp_path, start_cluster)
    filler.unlink()
    time.sleep(5)
    if change_and_save(shop, 0) and change_and_save(shop, 1):
        shop.cluster[3].kill()
        judge(shop)


@in_namespace
def test_a_planned_move_does_not_throw_away_views_that_no_checkpoint_has(request, tmp_path, start_cluster):
    shop, _ = shop_with_a_crowded_disk(tmp_path, start_cluster)
    if change_and_save(shop, 0):
        shop.cluster.add_node()
        judge(shop)


def test_a_node_that_failed_during_a_checkpoint_gets_its_shards_back_with_their_views(start_cluster):
    cluster = start_cluster(workers=1, flags=FLAGS)
    # While the switch exists no checkpoint ends. That stands for the half minute that one takes in a large cluster.
    stuck, victim = cluster.dir / "stuck", cluster[2]
    preload(cluster[0], "stuck_snapshots.c", f"STUCK_SNAPSHOTS={stuck}")
    shop = Shop(cluster.restart_all().wait_settled())
    for quarter in range(2):
        if not change_and_save(shop, quarter):
            return
        time.sleep(3)
    stuck.touch()
    saved = shop.status()["checkpoint"]
    shop.run("UPDATE orders SET cents = cents + 1 WHERE id % 4 = 2")
    if not comes(lambda: len(files(victim, "tables/*.pending")) >= 8, 45):
        return
    time.sleep(2)
    victim.kill()
    time.sleep(2)
    stuck.unlink()
    if not comes(lambda: shop.status()["checkpoint"] > saved, 45):
        return
    stuck.touch()
    victim.start()
    comes(lambda: victim.status()["ready"] and shop.status()["shards_short_of_copies"] == 0, 15)
    stuck.unlink()
    judge(shop)
