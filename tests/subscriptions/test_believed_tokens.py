"""A token is believed only as it was given, and only if its holder has all the rows of its time."""

import json

import pytest
from harness import Subscriber, expect_status
from pyarrow import flight


def now(db):
    return db.execute("SELECT current_tick()").fetchone()[0]


def token_of_query(node, query):
    with node.flight() as client:
        return client.do_get(flight.Ticket(json.dumps({"sql": query}))).read_all().schema.metadata[b"token"].decode()


def test_a_token_with_another_time_is_refused(cluster, db):
    db.execute("CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    with Subscriber(cluster[0], "TABLE t") as first:
        first.next()
    db.execute("INSERT INTO t VALUES (1)")
    later = now(db)
    cluster_id, names, _ = first.token.split("-")
    for token in (f"{cluster_id}-{names}-{later}", f"{cluster_id}-{later}-{first.time}", first.token[:-1]):
        with expect_status("INVALID_ARGUMENT", "as it came"), Subscriber(cluster[0], "TABLE t", after=token) as again:
            again.next()
    # The last release gave out tokens without a checksum.
    for token in (first.token, f"{cluster_id.split('.')[0]}-{names}-{first.time}"):
        with Subscriber(cluster[0], "TABLE t", after=token) as again:
            assert again.through(later) == {(1,): 1}


@pytest.mark.parametrize("relation", ["t", "v"])
def test_a_querys_token_is_refused_if_the_query_has_left_out_a_negative_count(cluster, db, relation):
    db.execute("CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    db.execute("CREATE MATERIALIZED VIEW v WITH (retain = '1 hour') AS SELECT id FROM t WHERE id > 0")
    db.execute("INSERT INTO t (id, _diff) VALUES (1, -1)")
    everything, others = f"SELECT id FROM {relation}", f"SELECT id FROM {relation} WHERE id > 1"
    tokens = {query: token_of_query(cluster[0], query) for query in (everything, others)}
    db.execute("INSERT INTO t VALUES (1), (2)")
    with expect_status("OUT_OF_RANGE", "negative"), Subscriber(cluster[1], everything, after=tokens[everything]) as it:
        it.next()
    with Subscriber(cluster[1], others, after=tokens[others]) as it:
        assert it.through(now(db)) == {(2,): 1}
