"""A server that can't be reached fails its statement, and neither ends the session nor gives a password away."""

import contextlib

import psycopg
import pytest
from harness import Ports, eventually
from harness.upstream import Upstream


@pytest.mark.parametrize(
    "source",
    [
        "s FROM POSTGRES (connection = 'host=127.0.0.1 port={} user=x', publication = 'p')",
        "s (a INT) FROM KAFKA (brokers = '127.0.0.1:{}', topic = 't')",
    ],
    ids=["postgres", "kafka"],
)
def test_a_source_that_cannot_connect_does_not_end_its_creators_session(db, source):
    with contextlib.closing(Ports()) as unused, pytest.raises(psycopg.errors.ConnectionFailure):
        db.execute("CREATE SOURCE " + source.format(unused.first))
    assert db.execute("SELECT 1").fetchall() == [(1,)]


def test_a_host_that_would_match_any_certificate_beneath_it_is_refused(db):
    with contextlib.closing(Ports()) as unused, pytest.raises(psycopg.DataError, match="starts with a dot"):
        connection = f"host=.test hostaddr=127.0.0.1 port={unused.first} user=x sslmode=verify-full"
        db.execute(f"CREATE SOURCE s FROM POSTGRES (connection = '{connection}', publication = 'p')")


def test_an_empty_host_does_not_take_the_password_for_its_name(db):
    with pytest.raises(psycopg.DataError, match="has an empty host"):
        db.execute("CREATE SOURCE s FROM POSTGRES (connection = 'user=x host= password=..Tr0ub4dor', publication = 'p')")


def test_no_part_of_a_password_that_has_an_at_sign_is_shown_or_logged(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
        node.sql(f"CREATE SECRET url AS '{upstream.url}'")
        node.sql("CREATE SOURCE s FROM POSTGRES (connection = SECRET url, publication = 'p')")

        def shown():
            return str(node.sql("SELECT error FROM system.sources"))

        # The two dots keep a name from ever being looked up.
        for password, error in ("x@..Tr0ub4dor", "more than one @"), ("x@..Tr0ub4dor/y", "cannot connect"):
            node.sql(f"ALTER SECRET url AS 'postgresql://postgres:{password}@127.0.0.1:{upstream.ports.first}/postgres'")
            eventually(lambda error=error: error in shown())
            assert "Tr0ub4dor" not in shown() + node.log()
        node.sql(f"ALTER SECRET url AS '{upstream.url}'")
        eventually(lambda: shown() == "[(None,)]")
