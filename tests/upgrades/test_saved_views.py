"""A build takes over the views that the other build of an upgrade saved, so what operators keep is frozen in a sample.

`DELTRIE_RENEW_SAMPLES=1` writes it anew, which is right only for a protocol that has not been released.
"""

import contextlib
import os
import tarfile

from harness import BINARY, ROOT, Node, builds, eventually
from samples import own_port, unpack

ARCHIVE = ROOT / "tests/samples/views-of-protocol-11.tar.xz"
OF_LAST_RELEASE = ROOT / "tests/samples/views.tar.xz"
# A folder knows its node's address, so this can't be any free port.
PORT = 7380
VIEWS = {
    "sums": "SELECT kind, count(*), sum(id) AS a, avg(id / 8.0::float8), sum(price) AS b FROM items GROUP BY kind",
    "extremes": "SELECT kind, min(note), max(price), count(DISTINCT note) FROM items GROUP BY kind",
    "texts": "SELECT kind, string_agg(note, ',' ORDER BY id) FROM items GROUP BY kind",
    "firsts": "SELECT id FROM items ORDER BY price DESC, id LIMIT 5",
    "ranks": "SELECT id, rank() OVER (PARTITION BY kind ORDER BY price) FROM items",
    "running": "SELECT id, sum(id) OVER w, lag(note) OVER w FROM items WINDOW w AS (PARTITION BY kind ORDER BY id)",
    "medians": "SELECT kind, percentile_disc(0.5) WITHIN GROUP (ORDER BY id) FROM items GROUP BY kind",
    "joined": "SELECT id, name FROM items LEFT JOIN kinds USING (kind)",
    "others": "SELECT kind FROM items EXCEPT ALL SELECT kind FROM kinds",
    "current": "SELECT id FROM items WHERE now() < until",
    "reached": """WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM items JOIN r ON id / 2 = n)
        SELECT n FROM r""",
    "paths": """WITH RECURSIVE r (n, depth) AS (SELECT 1, 0 UNION ALL SELECT id, depth + 1 FROM items JOIN r ON id / 2 = n)
        SELECT * FROM r""",
}


@contextlib.contextmanager
def running(folder):
    node = Node(PORT, folder, ["--seeds", f"127.0.0.1:{PORT}", "--copies", 1, "--workers", 2], expect=1)
    if (writer := folder.with_name("build")).exists():
        node.flags.append(f"--upgrade={writer.read_text()},{builds.name_of(BINARY)}")
    with own_port(PORT):
        node.start()
        try:
            eventually(lambda: node.status()["ready"])
            yield node
        finally:
            node.kill()


def add_items(node, first, last):
    node.sql(f"""INSERT INTO items SELECT g, g % 7, 'note ' || g % 30, g % 50 * 1.25, '2200-01-01'
        FROM generate_series({first}, {last}) g""")


def write_sample(folder):
    with running(folder) as node:
        node.sql("""CREATE TABLE items (id INT PRIMARY KEY, kind INT, note TEXT, price NUMERIC, until TIMESTAMPTZ);
            CREATE TABLE kinds (kind INT, name TEXT); INSERT INTO kinds VALUES (1, 'one'), (2, 'two')""")
        for name, query in VIEWS.items():
            node.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        add_items(node, 1, 300)
        [(written,)] = node.sql("SELECT current_tick()")
        eventually(lambda: node.status()["checkpoint"] >= written, seconds=300)
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        archive.add(folder, "folder")
        folder.with_name("build").write_text(builds.name_of(BINARY))
        archive.add(folder.with_name("build"), "build")


def recomputations_after_following_changes(node):
    add_items(node, 301, 400)
    for change in ("UPDATE items SET kind = 2, price = 0 WHERE id % 3 = 0", "DELETE FROM kinds", "DELETE FROM items"):
        node.sql(change)
        for name, query in VIEWS.items():
            assert sorted(node.sql(f"SELECT * FROM {name}")) == sorted(node.sql(query)), name
            assert node.sql(f"SELECT * FROM negative_rows('{name}')") == []
    return sum(worker["recomputations"] for worker in node.status()["nodes"][0]["workers"])


def test_no_view_that_the_last_release_saved_is_trusted_even_if_its_build_is_named(tmp_path):
    with running(unpack(OF_LAST_RELEASE, tmp_path)[0]) as node:
        assert recomputations_after_following_changes(node) > 0
        assert "saved by another build" in node.log()


def test_the_views_of_the_sample_are_taken_over_and_follow_every_change(tmp_path):
    if os.environ.get("DELTRIE_RENEW_SAMPLES"):
        (tmp_path / "new").mkdir()
        write_sample(tmp_path / "new/folder")
    with running(unpack(ARCHIVE, tmp_path)[0]) as node:
        recomputations = recomputations_after_following_changes(node)
        # Another protocol makes such a build, or a compiler with another version of Unicode.
        assert recomputations == 0 or "saved by another build" in node.log()
