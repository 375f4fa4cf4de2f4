"""A subscriber crosses a wider type only if its calls mean the same with it."""

from harness import Subscriber, expect_status
from harness.following import Following
from harness.sinks import now
from harness.upstream import Upstream


def test_a_subscriber_starts_over_if_a_wider_type_chooses_another_overload(start_cluster):
    with Upstream() as upstream:
        node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
        source = Following(node, upstream).create("CREATE TABLE t (id int PRIMARY KEY, c int); INSERT INTO t VALUES (1, 250)")
        node.sql("CREATE FUNCTION f(x int) RETURNS bigint RETURN x + 1; CREATE FUNCTION f(x bigint) RETURNS bigint RETURN x + 2")
        query = "SELECT id, f(c) FROM shop.t"
        with Subscriber(node, query) as subscriber:
            assert subscriber.next() == {(1, 251): 1}
            upstream.sql("ALTER TABLE t ALTER c TYPE bigint; INSERT INTO t VALUES (2, 5)")
            source.catch_up()
            with expect_status("OUT_OF_RANGE"):
                subscriber.through(now(node))
        with Subscriber(node, query) as subscriber:
            assert subscriber.next() == {(1, 252): 1, (2, 7): 1}
