"""A shop's tables and views, with DuckDB's answers for them."""

import duckdb

from . import eventually
from .faults import files

ROWS = 600_000
VIEWS = {
    "totals": "SELECT customer, count(*), sum(cents), max(cents) FROM orders GROUP BY customer",
    "large": "SELECT o.id, c.region FROM orders o JOIN customers c ON o.customer = c.id WHERE o.cents > 990",
}


def size(paths):
    return sum(path.stat().st_size for path in paths)


def has_saved_the_orders(node):
    return size(files(node, "tables/*.snapshot")) > 8 * ROWS and not files(node, "tables/*.pending")


class Shop:
    """A cluster and DuckDB, which are given the same statements."""

    def __init__(self, cluster):
        self.cluster, self.duck, self.changes = cluster, duckdb.connect(), 0
        self.run("CREATE TABLE orders (id BIGINT PRIMARY KEY, customer BIGINT, cents BIGINT, note TEXT)")
        self.run("CREATE TABLE customers (id BIGINT PRIMARY KEY, region BIGINT)")
        self.run("INSERT INTO customers SELECT g, g % 7 FROM generate_series(0, 4999) s (g)")
        for name, query in VIEWS.items():
            cluster[0].sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        self.run(
            f"INSERT INTO orders SELECT g, g % 5000, g * 919 % 1000, md5(g::text) FROM generate_series(1, {ROWS}) s (g)"
        )
        eventually(lambda: all(map(has_saved_the_orders, cluster.nodes)), what="a checkpoint")
        self.built = self.status()["time"]

    def status(self):
        return self.cluster.running()[0].status()

    def run(self, statement):
        self.cluster.running()[0].sql(statement)
        self.duck.execute(statement)

    def change(self):
        """Changes both sides of the join and some maximums, by too little for another checkpoint."""
        self.changes += 1
        self.run(f"UPDATE orders SET cents = cents + 1000 WHERE id IN ({self.changes}, {5000 + self.changes})")
        self.run(f"DELETE FROM orders WHERE id = {self.changes - 1}")
        self.run(f"UPDATE customers SET region = region + 1 WHERE id % 50 = {self.changes}")

    def check(self):
        for name, query in VIEWS.items():
            found = self.cluster.running()[-1].sql(f"SELECT * FROM {name}")
            assert sorted(found) == sorted(self.duck.sql(query).fetchall()), name

    def was_recomputed(self):
        workers = [worker for node in self.status()["nodes"] for worker in node["workers"]]
        return any(part["built_at"] > self.built for worker in workers for part in worker["arrangements"])
