"""How fresh a PostgreSQL source keeps its other tables through migrations of a large one.

    python -m benchmarks.migrations --rows 1000000
    python -m benchmarks.migrations --django PYTHON

The large table is written all the time, and has a view and an index. Another transaction upstream has been open for up to 30 s.
The lag is that of a row which is committed to another table every 20 ms, until a subscriber has it.

With `--django`, it instead runs the migrations of Wagtail, which that Python must have, one by one under a source with views.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import psycopg
from harness import Cluster, Node, eventually
from harness.following import Following, reloads
from harness.upstream import Upstream

MIGRATIONS = [
    "ALTER TABLE t ADD paid boolean DEFAULT false",
    "ALTER TABLE t ALTER code TYPE varchar(40)",
    "ALTER TABLE t RENAME code TO label",
    "ALTER TABLE t DROP paid",
    "ALTER TABLE t ALTER n TYPE bigint",
    "ALTER TABLE t RENAME TO former; CREATE VIEW t AS SELECT * FROM former",
    "CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)",
    "CREATE TABLE events_3 AS SELECT 3 AS day; ALTER TABLE events ATTACH PARTITION events_3 FOR VALUES IN (3)",
]
SETUP = """CREATE TABLE t (id int PRIMARY KEY, shop int, n int, code varchar(32)); CREATE TABLE unpublished (n int);
    INSERT INTO t SELECT i, (1000 * random() ^ 4)::int, 1, md5(i::text) FROM generate_series(1, {rows}) i;
    CREATE TABLE beats (n int); CREATE TABLE events (day int) PARTITION BY LIST (day)"""
PUBLISHED = "FOR TABLE marks, t, beats, events WITH (publish_via_partition_root)"
SUMS = "SELECT shop, sum(n)::bigint, count(*) FROM {} GROUP BY shop"
OPEN_SECONDS = 30
BEAT_SECONDS = 0.02
# It runs one migration for each line that it reads, and prints its name.
DJANGO = """
import sys, django, psycopg.conninfo
from django.conf import settings
given = psycopg.conninfo.conninfo_to_dict(sys.argv[1])
database = {name.upper(): given[name] for name in ("user", "password", "host", "port")}
apps = "admin users documents images search embeds contrib.forms contrib.redirects contrib.search_promotions".split()
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": given["dbname"], **database}},
    INSTALLED_APPS=["wagtail", "taggit", *(f"wagtail.{app}" for app in apps)]
    + [f"django.contrib.{app}" for app in ("contenttypes", "auth", "admin", "sessions", "postgres")],
    SECRET_KEY="none", USE_TZ=True, STATIC_URL="/static/", DEFAULT_AUTO_FIELD="django.db.models.AutoField",
)
django.setup()
from django.db import connection
from django.db.migrations.executor import MigrationExecutor
executor = MigrationExecutor(connection, lambda action, migration=None, fake=False: (
    action == "apply_success" and (print(migration, flush=True), input())))
executor.migrate(executor.loader.graph.leaf_nodes())
"""
COLUMNS = """SELECT table_name::text, array_agg(column_name::text ORDER BY ordinal_position)
    FROM information_schema.columns WHERE table_schema = '{}' GROUP BY 1"""


def freshness(source: Following, rows: int) -> None:
    node, upstream = source.create(SETUP.format(rows=rows), PUBLISHED).node, source.upstream
    node.sql(f"CREATE MATERIALIZED VIEW sums (shop, total, n) AS {SUMS.format('shop.t')}; CREATE INDEX ON shop.t (shop)")
    committed: list[float] = []
    lags: list[float] = []
    done = threading.Event()

    def beat(connection: psycopg.Connection) -> None:
        committed.append(time.monotonic())
        connection.execute("INSERT INTO beats VALUES (%s)", [len(committed)])
        done.wait(BEAT_SECONDS)

    def write(connection: psycopg.Connection) -> None:
        first = len(committed) * 7919 % rows
        connection.execute(f"UPDATE t SET n = n + 1 WHERE id BETWEEN {first} AND {first + 99}")
        done.wait(BEAT_SECONDS)

    def stay_open(connection: psycopg.Connection) -> None:
        with connection.transaction():
            connection.execute("INSERT INTO unpublished VALUES (1)")
            done.wait(OPEN_SECONDS)

    def repeat(step: Callable[[psycopg.Connection], None]) -> None:
        with upstream.connect() as connection:
            while not done.is_set():
                step(connection)

    def watch() -> None:
        with node.connect() as connection:
            for *_, last in connection.cursor().stream("SUBSCRIBE beats_seen"):
                lags.extend(time.monotonic() - committed[n] for n in range(len(lags), last or 0))
                if done.is_set():
                    return

    node.sql("CREATE MATERIALIZED VIEW beats_seen AS SELECT max(n) FROM shop.beats")
    threads = [threading.Thread(target=repeat, args=[step]) for step in (beat, write, stay_open)]
    threads.append(threading.Thread(target=watch))
    for thread in threads:
        thread.start()
    try:
        for migration in ["SELECT pg_sleep(2)", *MIGRATIONS]:
            first = len(committed)
            upstream.sql(migration)
            began = time.monotonic()
            source.catch_up(200)
            seconds = time.monotonic() - began
            time.sleep(1)
            last = len(committed)
            eventually(lambda last=last: len(lags) >= last)  # type: ignore[misc]
            print(f"worst lag {max(lags[first:last]):5.2f} s, followed in {seconds:5.2f} s: {migration}", flush=True)
    finally:
        done.set()
        for thread in threads:
            thread.join()
    source.catch_up()
    assert sorted(node.sql("SELECT * FROM sums")) == sorted(upstream.sql(SUMS.format("t")))


def printed(server: Node | Upstream, query: str) -> list[str]:
    return sorted(map(repr, server.sql(query)))


def application(cluster: Cluster, source: Following, python: str) -> None:
    """Each table gets a view of its first column, and one of all that it first has."""
    node, upstream = source.create("SELECT", "FOR ALL TABLES").node, source.upstream
    viewed: set[str] = set()
    views: list[str] = []
    count, stuck, failed = 0, [], {}
    command = [python, "-c", DJANGO, upstream.url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as django:
        assert django.stdin and django.stdout
        for migration in map(str.strip, django.stdout):
            count += 1
            source.catch_up()
            theirs, ours = dict(upstream.sql(COLUMNS.format("public"))), dict(node.sql(COLUMNS.format("shop")))
            for table, columns in theirs.items():
                query = f'SELECT * FROM {{}}"{table}"'
                if ours.get(table) != columns or printed(node, query.format("shop.")) != printed(upstream, query.format("")):
                    stuck.append(f"{migration}: {table}")
                elif table not in viewed:
                    viewed.add(table)
                    for what in (f'"{columns[0]}"', "*"):
                        views.append(f"v{len(views)}")
                        node.sql(f'CREATE MATERIALIZED VIEW {views[-1]} AS SELECT {what} FROM shop."{table}"')
            stuck += [f"{migration}: CHECK finds {row}" for row in node.sql("CHECK SOURCE shop")]
            for view in [view for view in views if view not in failed]:
                try:
                    node.sql(f"SELECT count(*) FROM {view}")
                except psycopg.Error as error:
                    failed[view] = migration
                    print(f"{migration}: {str(error).splitlines()[0]}", flush=True)
            django.stdin.write("\n")
    assert django.returncode == 0
    print(f"{count} migrations, {len(viewed)} tables, {len(views)} views, {len(reloads(cluster))} copies of a table")
    print(f"{len(failed)} views failed, in {len(set(failed.values()))} migrations. Tables that differed: {stuck}")
    sys.exit(bool(stuck))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--version", type=int, default=18, help="of PostgreSQL")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--django", metavar="PYTHON")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="deltrie-migrations-")))
        cluster = Cluster(folder, options.nodes, 1, flags=["--copies", 1] if options.nodes == 1 else [])
        stack.callback(cluster.stop)
        upstream = stack.enter_context(Upstream(options.version, shared_buffers="1GB", max_wal_size="2GB"))
        source = Following(cluster.wait_ready()[0], upstream)
        if options.django:
            application(cluster, source, options.django)
        else:
            freshness(source, options.rows)


if __name__ == "__main__":
    main()
