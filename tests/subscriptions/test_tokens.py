"""A subscriber resumes by a token, which only its own cluster takes. A bare time needs `trust_time`."""

import concurrent.futures
import contextlib
import json
import re
import threading
import urllib.error
import urllib.request

import psycopg
import pyarrow as pa
import pytest
from harness import Subscriber, expect_status, read

TABLE = "CREATE TABLE t (id INT) WITH (retain = '1 hour')"


def first_time(node, statement, parameters=None):
    """The rows of the first complete time that has any, with the row that completes it."""
    with node.connect() as db, contextlib.closing(db.cursor().stream(statement, parameters)) as stream:
        rows = []
        for row in stream:
            rows = [*rows, row] if rows or not row[1] else []
            if rows and row[1]:
                return rows


@pytest.fixture
def node(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(f"{TABLE}; INSERT INTO t VALUES (1)")
    return node


def test_a_subscriber_cannot_resume_in_another_cluster_that_ticked_at_its_time(start_cluster):
    nodes = [start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("one", "other")]
    for node in nodes:
        node.sql(TABLE)
    ticks, shared, lock = [set(), set()], set(), threading.Lock()

    def tick_until_shared(own):
        with nodes[own].connect() as db:
            while not shared:
                db.execute(f"INSERT INTO t VALUES ({own})")
                (time,) = db.execute("SELECT current_tick()").fetchone()
                with lock:
                    ticks[own].add(time)
                    shared.update(ticks[0] & ticks[1])

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(tick_until_shared, (0, 1)))
    time = min(shared)
    for node in nodes:
        node.sql("INSERT INTO t VALUES (2)")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="which cluster"):
        first_time(nodes[1], f"SUBSCRIBE t AFTER {time}")
    with expect_status("INVALID_ARGUMENT", '"trust_time": true'), Subscriber(nodes[1], "TABLE t", after=time, trust_time=False):
        pass

    token = read(nodes[0], "TABLE t", as_of=time)[1].schema.metadata[b"token"].decode()
    assert first_time(nodes[0], f"SUBSCRIBE t AFTER '{token}'")
    with pytest.raises(psycopg.errors.SnapshotTooOld, match="another cluster"):
        first_time(nodes[1], f"SUBSCRIBE t AFTER '{token}' WITH (trust_time)")
    with expect_status("OUT_OF_RANGE", "another cluster"), Subscriber(nodes[1], "TABLE t", after=token):
        pass


def test_a_token_from_either_port_resumes_on_both_with_the_columns_that_it_began_with(node):
    change, (time, _, _, from_sql, _) = first_time(node, "SUBSCRIBE t WITH (token = true)")
    assert change == (time, False, 1, None, 1)
    with Subscriber(node, "TABLE t") as first:
        first.next()
        node.sql("ALTER TABLE t ADD n INT DEFAULT 5")
        first.through(node.sql("SELECT current_tick()")[0][0])
    node.sql("INSERT INTO t VALUES (2, 6)")
    for token in (from_sql, first.token):
        for statement, parameters in [(f"SUBSCRIBE t AFTER '{token}'", None), ("SUBSCRIBE t AFTER %s", [token])]:
            assert [row[1:] for row in first_time(node, statement, parameters)] == [(False, 1, 2), (True, None, None)]
        with Subscriber(node, "TABLE t", after=token) as resumed:
            assert next(filter(None, iter(resumed.next, None))) == {(2,): 1}
    node.sql("ALTER TABLE t RENAME TO u")
    assert first_time(node, f"SUBSCRIBE t AFTER '{first.token}'")[0][1:] == (False, 1, 2)


def test_the_refusal_of_a_bare_time_says_what_to_write(node):
    time = first_time(node, "SUBSCRIBE t")[-1][0]
    node.sql("INSERT INTO t VALUES (2)")
    with pytest.raises(psycopg.errors.InvalidParameterValue) as refusal:
        first_time(node, "SUBSCRIBE t AFTER %s", [time])
    advice = re.search(r"write (AFTER .*)\.", refusal.value.diag.message_hint)[1]
    assert first_time(node, f"SUBSCRIBE t {advice}")[0][1:] == (False, 1, 2)


def test_http_takes_a_token_and_refuses_a_bare_time(node):
    def post(sql):
        body, headers = json.dumps({"sql": sql}).encode(), {"content-type": "application/json"}
        return urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{node.port + 2}/sql", body, headers))

    def rows(answer):
        return (line["row"] for line in map(json.loads, answer) if "row" in line)

    with post("SUBSCRIBE t WITH (token)") as answer:
        time, _, _, token, _ = next(row for row in rows(answer) if row[1] == "t")
    node.sql("INSERT INTO t VALUES (2)")
    with post(f"SUBSCRIBE t AFTER '{token}'") as answer:
        assert next(row for row in rows(answer) if row[1] == "f")[2:] == ["1", "2"]
    with pytest.raises(urllib.error.HTTPError) as refusal:
        post(f"SUBSCRIBE t AFTER {time}")
    assert "trust_time" in refusal.value.read().decode()


@pytest.mark.parametrize("token", ["", "-1", "x-1-2", "1-2", "1-2-", "1-2-3-4"])
def test_what_is_no_token_is_refused(cluster, db, token):
    db.execute(TABLE)
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="neither"):
        first_time(cluster[0], f"SUBSCRIBE t AFTER '{token}'")
    with pytest.raises(pa.ArrowException, match="neither"):
        cluster[0].flight().do_get(pa.flight.Ticket(json.dumps({"subscribe": "TABLE t", "after": token}))).read_all()
