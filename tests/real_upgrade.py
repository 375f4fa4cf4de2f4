"""Upgrades clusters of a released program to this build under load, and checks their views.

PYTHONPATH=.:tests target/venv/bin/python -m real_upgrade OLD_PROGRAM SEEDS [--stop-all]

Random views are filled by the old program, and changed by the new one. If the two computed anything differently, a
retraction would not cancel its row, and the view would differ from one that is made afterwards.
"""

import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from unittest import mock

from harness import BINARY, Cluster, builds, eventually
from harness.upstream import Upstream
from random_sql import engines, scenario
from random_sql.trial import CREATE_MOOD, writing

TOTALS = "SELECT id % 7 AS shop, count(*) AS orders FROM {} GROUP BY 1"


def rows(db, view):
    answer = db.run(f"SELECT * FROM {view}")
    return bool(answer.code) or sorted(answer.rows, key=repr)


def write(node, made, steps):
    with closing(engines.connect(node)) as db:
        for statements in filter(None, (writing(made, step) for step in steps)):
            db.must(statements)


def connect_both_ways(node, upstream):
    upstream.sql("CREATE TABLE orders (id SERIAL PRIMARY KEY); CREATE PUBLICATION shop FOR TABLE orders")
    upstream.sql("CREATE TABLE totals (shop INT PRIMARY KEY, orders BIGINT)")
    connection = f"connection = '{upstream.url}'"
    node.sql(f"CREATE SOURCE shop FROM POSTGRES ({connection}, publication = 'shop')")
    node.sql(f"CREATE MATERIALIZED VIEW totals AS {TOTALS.format('shop.orders')}")
    node.sql(f"CREATE SINK back FROM totals INTO POSTGRES ({connection}, table = 'totals', key = 'shop')")


def roll(cluster, upstream, made, old_program):
    is_over = threading.Event()

    def order():
        while not is_over.wait(0.05):
            upstream.sql("INSERT INTO orders SELECT FROM generate_series(1, 9); DELETE FROM orders WHERE random() < .01")

    with ThreadPoolExecutor() as pool:
        load = pool.submit(order)
        try:
            if "--stop-all" in sys.argv:
                for node in cluster.nodes:
                    node.binary = BINARY
                cluster.restart_all()
            for node, step in zip(cluster.nodes, made.steps[2:5], strict=True):
                if node.binary != BINARY:
                    node.binary = BINARY
                    node.flags.append(f"--upgrade={builds.name_of(old_program)},{builds.name_of(BINARY)}")
                    node.restart()
                cluster.wait_ready().wait_whole()
                write(node, made, [step])
            newest = cluster[0].status()["nodes"][0]["version"]
            eventually(lambda: (said := cluster[0].status())["version"] == newest and not said["pinned"], 180)
        finally:
            is_over.set()
        load.result()


def upgrade(folder, old_program, seed):
    """How many views there were, and the queries of those that are wrong."""
    made = scenario.make(seed, 60)
    with mock.patch("harness.cluster.BINARY", old_program):
        cluster = Cluster(folder, workers=1).wait_ready()
    try:
        with Upstream() as upstream:
            connect_both_ways(cluster[0], upstream)
            with closing(engines.connect(cluster[0])) as db:
                for statement in [CREATE_MOOD, *(sql for table in made.tables for sql in table.definitions())]:
                    db.must(statement)
                queries = {watch.name: watch.query.sql() for watch in made.watches}
                views = [it for it, sql in queries.items() if not db.run(f"CREATE MATERIALIZED VIEW {it} AS {sql}").code]
            write(cluster[0], made, made.steps[:2])
            roll(cluster, upstream, made, old_program)
            write(cluster[0], made, made.steps[5:])
            expected = sorted(upstream.sql(TOTALS.format("orders")))
            eventually(lambda: sorted(upstream.sql("SELECT * FROM totals")) == expected, what="the sink")
        with closing(engines.connect(cluster[0])) as db:
            for view in views:
                db.must(f"CREATE MATERIALIZED VIEW new_{view} AS {queries[view]}")
            return len(views), [queries[view] for view in views if rows(db, view) != rows(db, f"new_{view}")]
    finally:
        cluster.stop()


if __name__ == "__main__":
    for seed in range(int(sys.argv[2])):
        with tempfile.TemporaryDirectory() as name:
            count, wrong = upgrade(Path(name), Path(sys.argv[1]), seed)
        print(f"Seed {seed}: {len(wrong)} of {count} views differ", *wrong, sep="\n", flush=True)
        if wrong:
            sys.exit(1)
