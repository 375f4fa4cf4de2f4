"""Writes a backup with a PostgreSQL source that has stored types as text, and views that compare, sort or only use such types.

`DELTRIE_TEST_BINARY` must be 7f0a0307, and the one argument names the archive.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, deltrie
from harness.following import Following
from harness.upstream import Upstream

SETUP = """CREATE EXTENSION hstore; CREATE TYPE pair AS (n int, s text);
    CREATE TABLE t (id int PRIMARY KEY, fee money, tags hstore, p pair); INSERT INTO t VALUES (1, 9, 'a=>b', '(1,a)')"""
VIEWS = """CREATE MATERIALIZED VIEW shouted AS SELECT upper(p) FROM shop.t; CREATE TABLE own (fee MONEY);
    INSERT INTO own VALUES ('$1'), ('$2'); CREATE MATERIALIZED VIEW first AS SELECT fee FROM own ORDER BY fee LIMIT 1;
    CREATE MATERIALIZED VIEW dear AS SELECT id FROM shop.t WHERE fee > '$50';
    CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM dear;
    CREATE MATERIALIZED VIEW passed AS SELECT id, fee AS price FROM shop.t;
    CREATE MATERIALIZED VIEW dearest AS SELECT max(price) FROM passed;
    CREATE VIEW sorted AS SELECT id FROM passed ORDER BY price LIMIT 1;
    CREATE MATERIALIZED VIEW amounts AS SELECT replace(fee, '$', '')::numeric FROM shop.t WHERE fee LIKE '$%' AND id = 1"""

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, Upstream(18) as upstream:
        cluster = Cluster(Path(scratch) / "cluster", nodes=1, flags=["--copies", 1])
        try:
            node = Following(cluster.wait_ready()[0], upstream).create(SETUP).node
            node.sql(VIEWS)
            deltrie("backup", f"{scratch}/backup", "--at", node.address).check_returncode()
        finally:
            cluster.stop()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(f"{scratch}/backup", "backup")
