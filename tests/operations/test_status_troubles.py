"""`deltrie status` names what is not at work, though the cluster is ready."""

from harness import deltrie, eventually
from harness.upstream import Upstream


def test_the_status_names_a_failed_view_and_a_source_and_a_sink_that_are_not_at_work(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]

    def says(words):
        return words in deltrie("status", "--at", node.address).stdout

    with Upstream() as upstream:
        upstream.sql("CREATE TABLE orders (id INT PRIMARY KEY, cents INT); CREATE PUBLICATION shop FOR TABLE orders")
        node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'shop')")
        node.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(cents) FROM shop.orders")
        for side in (node, upstream):
            side.sql("CREATE TABLE notes (id INT PRIMARY KEY)")
        node.sql(f"CREATE SINK copies FROM notes INTO POSTGRES (connection = '{upstream.url}', table = 'notes')")
        eventually(lambda: node.status()["troubles"] == [])
        upstream.sql("DROP TABLE orders")
        node.sql("ALTER SINK copies PAUSE")
        for words in ["view total has failed", "source shop is degraded", "sink copies is paused"]:
            eventually(lambda words=words: says(words), what=words)
