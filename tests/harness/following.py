"""The source `shop`, which follows the publication `p` of an upstream that has a table of marks."""

import contextlib

import psycopg

from .cluster import eventually

# It is stored apart from its row, and so is not sent again by an update that leaves it alone.
LARGE = "(SELECT string_agg(md5(i || '{}'), '') FROM generate_series(1, 300) i)"
# In these states no table of a source is being copied or rebuilt.
SETTLED = ("running", "degraded")


class Following:
    def __init__(self, node, upstream):
        self.node, self.upstream = node, upstream

    def publish(self, setup, published="FOR TABLE marks, t"):
        self.upstream.sql(f"CREATE TABLE marks (id serial PRIMARY KEY, note text); {setup}")
        self.upstream.sql(f"CREATE PUBLICATION p {published}")

    def statement(self, options=""):
        return f"CREATE SOURCE shop FROM POSTGRES (connection = '{self.upstream.url}', publication = 'p'{options})"

    def create(self, *arguments):
        self.publish(*arguments)
        self.node.sql(self.statement())
        return self

    def state(self):
        """With its error."""
        return self.node.sql("SELECT state, error FROM system.sources WHERE name = 'shop'")[0]

    def catch_up(self, seconds=60, meanwhile=lambda query: None):
        """Waits until all tables have passed a commit that is made now, or the source has stopped.

        `meanwhile` gets a query for that commit, each time that it is found to show.
        """
        [(mark,)] = self.upstream.sql("INSERT INTO public.marks DEFAULT VALUES RETURNING id")
        query = f"SELECT id FROM shop.marks WHERE id = {mark}"

        def has_caught_up():
            is_shown = self.node.sql(query)
            if is_shown:
                meanwhile(query)
            state = self.state()[0]
            return is_shown and state in SETTLED or state == "stopped"

        try:
            eventually(has_caught_up, seconds)
        except AssertionError as error:
            raise AssertionError(f"the source has not caught up: {self.state()}") from error

    def check_equal(self, query="SELECT * FROM {} ORDER BY 1"):
        """Before that, `t` may be refused beside a later commit, or lack its new columns. It may not show other rows."""
        early, names = [], lambda it: [column.name for column in it.execute("SELECT * FROM shop.t LIMIT 0").description]

        def look(mark):
            with contextlib.suppress(psycopg.Error), self.node.connect() as ours:
                ours.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                if ours.execute(f"{mark} AND (SELECT count(*) FROM shop.t) >= 0").fetchall():
                    early.append((names(ours), ours.execute(query.format("shop.t")).fetchall()))

        self.catch_up(meanwhile=look)
        theirs = self.upstream.sql(query.format("t"))
        assert self.node.sql(query.format("shop.t")) == theirs, self.state()
        with self.node.connect() as ours:
            last = names(ours)
        for columns, rows in early:
            assert rows == theirs or columns == last[: len(columns)] != last, "it was behind, and could be read"

    def why_stopped(self):
        """Why the table `t` has stopped, while the source goes on."""
        self.catch_up()
        try:
            rows = self.node.sql("SELECT * FROM shop.t")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            return str(error)
        raise AssertionError(f"the table has not stopped, and has {rows}")

    @contextlib.contextmanager
    def paused(self):
        self.node.sql("ALTER SOURCE shop PAUSE")
        ours = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'deltrie' AND datname = current_database()"
        eventually(lambda: not self.upstream.sql(ours))
        yield
        self.node.sql("ALTER SOURCE shop RESUME")


def reloads(cluster, source="shop"):
    """What the nodes have logged about the snapshots that a source has taken by itself, of one table or of all."""
    lines = [line for node in cluster.nodes for line in node.log().splitlines()]
    return [line for line in lines if f'takes a new snapshot source="{source}"' in line]
