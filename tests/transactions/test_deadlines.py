"""A statement that needs many slow ticks is answered in the promised time, and its error says truly what became of it."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from audit.liveness import DELIVERY_S, WAIT_S
from harness import eventually
from harness.faults import with_slow_disk_switch
from harness.network import Network, in_namespace

COLUMNS = "SELECT count(*) - 2 FROM information_schema.columns WHERE table_name = '{}'"
SEQUENCES = [f"s{number}" for number in range(12)]
# What comes before the statement, the statement, and a query that gives 1 if it has taken effect, and otherwise 0.
CASES = [
    ([], "ALTER TABLE a ADD c INT DEFAULT 1", COLUMNS.format("a")),
    ([], "ALTER TABLE b ADD c SERIAL", COLUMNS.format("b")),
    (
        [
            "BEGIN ISOLATION LEVEL SERIALIZABLE",
            "SELECT * FROM c",
            "INSERT INTO d VALUES (2, 1)",
            "CREATE TABLE made AS SELECT * FROM c",
        ],
        "COMMIT",
        "SELECT sum(n) FROM d",
    ),
    ([], "UPDATE e SET n = 1" + "".join(f" + 0 * nextval('{name}')" for name in SEQUENCES), "SELECT n FROM e"),
    # A tick takes only one of these.
    *(
        ([], f"CREATE TABLE new{n} (a INT)", f"SELECT count(*) FROM pg_class WHERE relname = 'new{n}'")
        for n in range(24)
    ),
]


@in_namespace
def test_statements_of_many_ticks_keep_their_deadline_beside_a_distant_node(request, tmp_path, start_cluster):
    cluster = start_cluster(workers=1, network=Network(), flags=["--insecure"])
    node = cluster.wait_settled()[0]
    for name in "abcde":
        node.sql(f"CREATE TABLE {name} (id INT PRIMARY KEY, n INT); INSERT INTO {name} VALUES (1, 0)")
    node.sql(";".join(f"CREATE SEQUENCE {name}" for name in SEQUENCES))
    node.sql("CREATE MATERIALIZED VIEW total AS SELECT n, count(*) FROM a GROUP BY n")

    def run(connection, case):
        with contextlib.closing(connection):
            start, outcome = time.monotonic(), "done"
            try:
                connection.execute(case[1])
            except psycopg.OperationalError as error:
                outcome = error.sqlstate
            return time.monotonic() - start, outcome

    connections = [node.connect() for _ in CASES]
    for connection, (before, _, _) in zip(connections, CASES, strict=True):
        for statement in before:
            connection.execute(statement)
    with cluster.network.delayed(1, 0.2), ThreadPoolExecutor(len(CASES)) as pool:
        answers = list(pool.map(run, connections, CASES))
    assert max(seconds for seconds, _ in answers) <= WAIT_S + DELIVERY_S, answers
    possible = {"done": [1], "40003": [0, 1], "57P03": [0], "40001": [0]}
    for (_, outcome), (_, statement, query) in zip(answers, CASES, strict=True):
        ((effect,),) = eventually(lambda query=query: node.sql(query))
        assert effect in possible[outcome], (statement, outcome)
    assert node.sql("SELECT count(*) FROM pg_class WHERE relname = 'made'") == node.sql("SELECT sum(n) FROM d")


def test_a_statement_that_has_worked_for_ten_seconds_when_an_outage_begins_is_answered_in_time(start_cluster):
    cluster = start_cluster(workers=1).wait_settled()
    node = cluster[0]
    node.sql("CREATE TABLE t (n BIGINT); INSERT INTO t SELECT generate_series(1, 200000)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    endless = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) FROM t a, t b WHERE (a.n + b.n) % 7 = 0"
    with node.connect() as connection, ThreadPoolExecutor() as pool:
        start = time.monotonic()
        replacing = pool.submit(connection.execute, endless)
        time.sleep(10)
        cluster[1].kill()
        cluster[2].kill()
        assert replacing.exception().sqlstate == "57P03"
        assert time.monotonic() - start <= WAIT_S + DELIVERY_S
    cluster[1].start()
    cluster[2].start()
    assert cluster.wait_ready()[0].sql("SELECT * FROM v") == [(200_000,)]


def test_statements_that_are_sent_together_are_answered_in_time_as_a_whole(start_cluster):
    cluster = start_cluster(workers=1).wait_settled()
    node = cluster[0]
    node.sql("CREATE TABLE a (n INT); CREATE TABLE b (n INT)")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        of_a, of_b, writer = (stack.enter_context(contextlib.closing(node.connect())) for _ in range(3))
        of_a.execute("BEGIN; LOCK TABLE a")
        of_b.execute("BEGIN; LOCK TABLE b")
        start = time.monotonic()
        script = pool.submit(writer.execute, "UPDATE a SET n = 1; UPDATE b SET n = 1")
        time.sleep(7)
        of_a.execute("ROLLBACK")
        time.sleep(1)
        cluster[1].pause()
        cluster[2].pause()
        assert script.exception().sqlstate == "57P03"
        assert time.monotonic() - start <= WAIT_S + DELIVERY_S


def test_subscribers_to_a_trailing_view_outlast_a_short_failure(start_cluster):
    cluster = start_cluster(workers=1).wait_settled()
    coordinator = cluster[0].status()["coordinator"]
    node, *others = sorted(cluster.nodes, key=lambda node: node.address != coordinator)
    node.sql("CREATE TABLE t (n BIGINT)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t a, t b WHERE (a.n + b.n) % 7 = 0")
    heard = set()

    def stream(connection):
        for _ in connection.cursor().stream("SUBSCRIBE v"):
            heard.add(stream)

    def fetch(connection):
        connection.execute("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v")
        while connection.execute("FETCH 10 FROM c").fetchall():
            heard.add(fetch)

    with node.connect() as first, node.connect() as second, ThreadPoolExecutor() as pool:
        following = [pool.submit(stream, first), pool.submit(fetch, second)]
        try:
            eventually(lambda: len(heard) == 2 or any(each.done() for each in following))
            node.sql("INSERT INTO t SELECT generate_series(1, 200000)")
            others[0].kill()
            others[1].pause()
            time.sleep(2.5)
            others[1].resume()
            ended, _ = wait(following, timeout=WAIT_S)
            assert [each.exception() for each in ended] == []
        finally:
            first.cancel()
            second.cancel()


def test_a_long_scan_is_not_refused_for_a_long_tick(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    switch = with_slow_disk_switch(cluster[0], seconds=5)
    node = cluster.restart_all().wait_ready()[0]
    node.sql("CREATE TABLE notes AS SELECT 'bob' || g AS name, 'call bob' AS body FROM generate_series(1, 500000) g")
    with node.connect() as connection, ThreadPoolExecutor() as pool:
        scanning = pool.submit(connection.execute, r"SELECT count(*) FROM notes WHERE body ~ ('\w{0,20}' || name)")
        time.sleep(10.5)
        switch.touch()
        time.sleep(1)
        switch.unlink()
        wait([scanning], timeout=5)
        connection.cancel()
        assert isinstance(scanning.exception(), psycopg.errors.QueryCanceled)
