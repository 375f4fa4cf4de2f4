"""A read or a subscription goes on when another node stops in the middle of its part, and has each row once."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually
from harness.half_read import FILLER, ROWS, TABLE, HalfRead

EVERY, EVEN = range(ROWS), range(0, ROWS, 2)


def has_hot_key(node):
    workers = [worker for each in node.status()["nodes"] for worker in each["workers"]]
    return any(each["hot_keys"] for worker in workers for each in worker.get("arrangements", []))


@pytest.mark.parametrize("stop", ["kill", "restart", "pause"])
def test_large_answers_outlast_a_node_that_stops_in_the_middle_of_its_part(start_cluster, stop):
    cluster = start_cluster().wait_settled()
    node = cluster[0]
    node.sql(TABLE)
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT id, max(depot) AS depot FROM t GROUP BY id")
    [(empty,)] = node.sql("SELECT current_tick()")
    node.sql(f"INSERT INTO t SELECT id, id * (id % 2), {FILLER} FROM generate_series(0, {ROWS - 1}) AS id")
    eventually(lambda: has_hot_key(node), what="a hot key")
    expected = [
        ({"sql": "SELECT * FROM t"}, EVERY),
        ({"sql": "SELECT * FROM t WHERE random() < 2"}, EVERY),
        ({"sql": "SELECT * FROM t WHERE id % 5 > 0"}, [id for id in EVERY if id % 5]),
        ({"subscribe": f"SELECT id, depot, {FILLER} AS filler FROM v"}, EVERY),
        ({"subscribe": f"SELECT id, depot, {FILLER} AS filler FROM v WHERE depot = 0"}, EVEN),
        ({"subscribe": "SELECT * FROM t WHERE depot = 0"}, EVEN),
        ({"subscribe": f"SELECT * FROM t WHERE depot IN {tuple(range(200))}"}, [*EVEN, *range(1, 200, 2)]),
        ({"subscribe": "SELECT * FROM t", "after": empty, "trust_time": True, "merge": True}, EVERY),
    ]
    with ThreadPoolExecutor(len(expected)) as pool:
        answers = list(pool.map(lambda each: HalfRead(node, **each[0]), expected))
        node.sql("DELETE FROM t WHERE id % 100 < 2")
        getattr(cluster[2], stop)()
        for (ticket, ids), given in zip(expected, pool.map(HalfRead.finish, answers)):
            missing, extra = Counter(ids) - given, given - Counter(ids)
            assert (len(missing), len(extra)) == (0, 0), ticket


def test_a_large_lookup_of_many_keys_outlasts_a_node_that_stops_in_the_middle_of_its_part(start_cluster):
    cluster = start_cluster().wait_settled()
    node = cluster[0]
    node.sql(TABLE)
    node.sql(f"INSERT INTO t SELECT id, id % 100, {FILLER} FROM generate_series(0, {ROWS - 1}) AS id")
    answers = [HalfRead(node, sql=f"SELECT * FROM t WHERE depot IN {tuple(range(keys))}") for keys in (100, 1500)]
    # The first rows may all be another owner's.
    for answer in answers:
        while len(answer.ids) < ROWS // 2:
            answer.read()
    cluster[2].kill()
    assert all(answer.finish() == dict.fromkeys(EVERY, 1) for answer in answers)


def test_statements_that_have_given_nothing_outlast_a_node_that_has_sent_them_many_groups(start_cluster):
    cluster = start_cluster().wait_settled()
    node = cluster[0]
    node.sql(f"{TABLE}; CREATE TABLE counts (n BIGINT)")
    node.sql(f"INSERT INTO t SELECT id, id, {FILLER} FROM generate_series(0, {ROWS - 1}) AS id")
    groups = "SELECT count(*) FROM (SELECT count(*) AS n FROM t GROUP BY id, filler) AS each WHERE n = 1"
    statements = [groups, f"INSERT INTO counts {groups} RETURNING n"]
    answered = set()

    def repeat(statement):
        with node.connect() as connection:
            while cluster[2] in cluster.running():
                assert connection.execute(statement).fetchall() == [(ROWS,)]
                answered.add(statement)

    with ThreadPoolExecutor() as pool:
        repeating = [pool.submit(repeat, statement) for statement in statements]
        while len(answered) < len(statements) and not any(each.done() for each in repeating):
            time.sleep(0.2)
        cluster[2].kill()
    for each in repeating:
        each.result()
