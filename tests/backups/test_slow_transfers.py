"""A slow link makes a backup or a restore take longer, and does not fail it."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness import deltrie, eventually
from harness.network import Network, in_namespace
from harness.s3 import S3


def test_a_piece_that_takes_over_half_a_minute_to_reach_s3_is_sent_once(start_cluster, tmp_path):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE notes (shelf INT, note TEXT) WITH (key = 'shelf')")
    node.sql("INSERT INTO notes SELECT 1, md5(n::text) FROM generate_series(1, 50000) n")
    with contextlib.closing(S3(tmp_path / "s3")) as s3, ThreadPoolExecutor() as pool:

        def sent_bytes(place):
            before = s3.received_bytes
            deltrie("backup", f"s3://bucket/{place}", "--at", node.address, env=s3.environment).check_returncode()
            return s3.received_bytes - before

        s3.wait_ready().hold_after(50_000)
        slow = pool.submit(sent_bytes, "slow")
        eventually(s3.is_holding)
        for _ in range(11):
            time.sleep(3)
            s3.hold_after(s3.received_bytes)
        s3.release()
        assert slow.result() < 1.05 * sent_bytes("quick")


@in_namespace
def test_a_restore_gets_through_a_link_that_its_own_batches_fill(start_cluster, request, tmp_path):
    network = Network()
    node = start_cluster(nodes=1, workers=1, network=network, flags=["--insecure", "--copies", 1])[0]
    node.sql("CREATE TABLE notes AS SELECT n, md5(n::text) AS note FROM generate_series(1, 300000) n")
    deltrie("backup", tmp_path / "backup", "--at", node.address).check_returncode()
    node.sql("DROP TABLE notes")
    network.slow_down(0, "5mbit")
    done = deltrie("restore", tmp_path / "backup", "--at", node.address)
    # The node may end a stream that the others have starved, which is then opened again.
    complaints = [line for line in done.stderr.splitlines() if "stopped in the middle of a batch" not in line]
    assert (done.returncode, complaints) == (0, [])
    assert node.sql("SELECT count(*), count(DISTINCT n) FROM notes") == [(300_000, 300_000)]
