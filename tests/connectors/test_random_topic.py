"""Random ALTER TABLE, checks and repairs under a Kafka source.

`TOPIC_SEEDS=0..500`, with `--timeout=0`, runs more histories, and `7..8` replays one.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from random_upstream.topic import TopicHistory

SEEDS = range(*map(int, os.environ.get("TOPIC_SEEDS", "0..4").split("..")))
AT_ONCE = 4
# Every so many histories are run with failovers too.
FAILING_OVER = int(os.environ.get("TOPIC_FAILING_OVER", "8"))


def test_a_table_that_is_altered_ends_with_what_its_messages_say(start_cluster, broker):
    cluster = start_cluster(workers=1)
    with ThreadPoolExecutor(AT_ONCE) as pool:
        list(pool.map(lambda seed: TopicHistory(cluster, broker, seed).run(), SEEDS))


def test_that_holds_while_nodes_fail(start_cluster, broker):
    cluster = start_cluster(workers=1)

    def fail_over(number):
        cluster[number].restart()
        cluster.wait_ready()

    for seed in SEEDS[::FAILING_OVER]:
        TopicHistory(cluster, broker, seed, fail_over).run()
