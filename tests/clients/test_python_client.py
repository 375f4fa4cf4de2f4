"""The client in `python/`, on real clusters."""

import collections
import json
import os
import subprocess
import sys
import threading
import time

import deltrie
import harness
import pandas as pd
import pyarrow as pa
import pytest
from harness.network import Network, in_namespace
from pyarrow import flight


def connect(cluster, **options):
    return deltrie.connect(*(node.address for node in cluster.nodes), **options)


def run_python(program, prefix=()):
    environment = os.environ | {"PYTHONPATH": str(harness.ROOT / "python"), "no_proxy": "10.0.0.1,127.0.0.1"}
    command = [*prefix, sys.executable, "-c", f"import deltrie\n{program}"]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120, check=False)


def test_rows_go_in_as_people_have_them_and_come_out_as_arrow(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT, name TEXT)")
    client = connect(cluster)
    frame = pd.DataFrame({"id": [9, 3, 4, 9, 5], "name": pd.Categorical(["x", "c", "d", "x", "e"])})
    with client.producer("t", name="shapes") as producer:
        numbers = [
            producer.send([{"id": 1}, {"id": 2, "name": "b"}]),
            producer.send(frame[frame.id != 9]),
            producer.send(pa.concat_tables([pa.table({"id": [6], "name": ["f"]})] * 2)),
            producer.send({"id": [6], "name": ["f"], "_diff": [-1]}),
            producer.send(pa.table({"id": [0], "name": [""]}).slice(1)),
        ]
        last_time = producer.flush()
    assert numbers == [1, 2, 3, 4, 5]
    rows = client.query("SELECT * FROM t ORDER BY id")
    assert rows.to_pydict() == {"id": [1, 2, 3, 4, 5, 6], "name": [None, *"bcdef"]}
    assert int(rows.schema.metadata[b"time"]) >= last_time
    assert client.query("SELECT count(*) AS n FROM t").to_pandas().n[0] == 6
    with client.producer("t", name="shapes") as producer:
        assert (producer.saved, producer.time) == (5, last_time)
        assert producer.send({"id": [7], "name": ["g"]}) == 6


def test_a_bad_batch_ends_the_producer_and_those_before_it_stay(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT NOT NULL)")
    client = connect(cluster)
    with pytest.raises(deltrie.Error, match="^INVALID_ARGUMENT: .*id"), client.producer("t", name="bad") as producer:
        for ids in [1], [2, None], [3]:
            producer.send({"id": ids})
    assert client.producer("t", name="bad").saved == 1
    assert client.query("SELECT * FROM t").to_pydict() == {"id": [1]}


def test_mistakes_are_named_at_once(cluster):
    client = connect(cluster)
    with pytest.raises(deltrie.Error, match='^NOT_FOUND: .*"unavailable"'):
        client.query("SELECT * FROM unavailable")
    with pytest.raises(deltrie.Error, match="^NOT_FOUND"):
        next(client.subscribe("SELECT * FROM nothing"))
    with pytest.raises(deltrie.Error, match="^NOT_FOUND"), client.producer("nothing", name="lost") as producer:
        producer.send({"id": [1]})
    with pytest.raises(ValueError, match="HOST:PORT"):
        deltrie.connect("localhost")
    with pytest.raises(deltrie.Unavailable, match="no node answers"):
        deltrie.connect(f"127.0.0.1:{cluster[2].port + 8}")


def test_a_second_producer_of_one_name_stops_the_first(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    client = connect(cluster)
    first = client.producer("t", name="twin")
    first.send({"id": [1]})
    first.flush()
    with client.producer("t", name="twin") as second:
        second.send({"id": [2]})
    with pytest.raises(deltrie.Superseded):
        first.send({"id": [3]})
        first.flush()
    assert client.query("SELECT * FROM t ORDER BY id").to_pydict() == {"id": [1, 2]}


def test_so_it_does_if_the_first_has_lived_through_an_outage(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    first = connect(cluster).producer("t", name="twin")
    cluster[0].kill()
    first.send({"id": [1]})
    cluster[0].start()
    first.flush()
    with connect(cluster).producer("t", name="twin") as second:
        second.send({"id": [2]})
        second.flush()
        with pytest.raises(deltrie.Superseded):
            first.send({"id": [3]})
            first.flush()
        second.send({"id": [4]})
    assert cluster[0].sql("SELECT * FROM t ORDER BY id") == [(1,), (2,), (4,)]


def test_a_producer_outlasts_a_late_stream_of_its_own(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    with connect(cluster).producer("t", name="late") as producer:
        for id in range(3):
            producer.send({"id": [id]})
            producer.flush()
            descriptor = flight.FlightDescriptor.for_command(json.dumps(producer._command))
            producer._nodes.client().do_put(descriptor, pa.schema({"id": pa.int64()}))[0].close()
    assert cluster[0].sql("SELECT count(*) FROM t") == [(3,)]


def test_a_producer_does_not_take_an_equal_batch_of_a_rival_for_its_own(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    first, second = (connect(cluster).producer("t", name="rivals") for _ in range(2))
    with first:
        first.send({"id": [1]})
    with pytest.raises(deltrie.Superseded), second:
        second.send({"id": [1]})
        second.send({"id": [2]})
    assert (second.saved, cluster[0].sql("SELECT * FROM t")) == (0, [(1,)])


def test_a_program_that_ends_without_flush_saves_its_batches_or_says_why_not(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    start = f"p = deltrie.connect('{cluster[0].address}').producer('t', name='brief')\n"
    assert run_python(start + "p.send([dict(id=1)])").stderr == ""
    assert run_python(start + "with p: p.send([dict(id=2)]); exit()").stderr == ""
    assert "ZeroDivisionError" in run_python(start + "with p: p.send([dict(id=3)]); 1 / 0").stderr
    assert "INVALID_ARGUMENT" in run_python(start + "p.send([dict(id='four')])").stderr
    assert cluster[0].sql("SELECT * FROM t ORDER BY id") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("way", ["write()", "write(); exit(0)", "in_thread(write)", "exit(in_child(write))", "atexit.register(write)"])
def test_a_batch_that_is_refused_at_the_programs_end_fails_the_program(cluster, tmp_path, way):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    done = run_python(f"""
import atexit, multiprocessing, threading, pandas
def write():
    deltrie.connect('{cluster[0].address}').producer('t', name='refused at the end').send([dict(id='four')])
def in_thread(work):
    threading.Thread(target=work).start()
def in_child(work):
    child = multiprocessing.get_context('fork').Process(target=work)
    child.start()
    child.join()
    return child.exitcode
log = open('{tmp_path}/log', 'w')
log.write('unflushed')
atexit.register(print, 'cleaned up')
{way}""")
    assert done.returncode > 0 and "INVALID_ARGUMENT" in done.stderr
    assert "cleaned up" in done.stdout and (tmp_path / "log").read_text() == "unflushed"


def test_a_program_fails_though_a_later_exit_handler_replaces_its_streams(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    done = run_python(f"""
import atexit, importlib, sys
# Handlers run in the opposite order, so this one runs as if it had been registered before the import.
atexit._clear()
atexit.register(setattr, sys, 'stderr', sys.stderr)
importlib.reload(deltrie._exit)
deltrie.connect('{cluster[0].address}').producer('t', name='replaced').send([dict(id='four')])""")
    assert done.returncode > 0 and "INVALID_ARGUMENT" in done.stderr


@pytest.mark.parametrize("pool", ["context.Pool(1)", "concurrent.futures.ProcessPoolExecutor(1, context)"])
def test_a_pool_of_processes_loses_no_batch_in_silence(cluster, pool):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    done = run_python(f"""
import concurrent.futures, multiprocessing
def write(id):
    deltrie.connect('{cluster[0].address}').producer('t', name=f'in a pool {{id}}').send([dict(id=id)])
context = multiprocessing.get_context('fork')
for id in (4, 'four'):
    with {pool} as pool:
        list(pool.map(write, [id]))""")
    assert done.returncode > 0 and "INVALID_ARGUMENT" in done.stderr
    assert cluster[0].sql("TABLE t") == [(4,)]


def test_a_batch_that_is_sent_by_an_exit_handler_is_saved(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    done = run_python(f"""
import atexit, pandas
atexit.register(deltrie.connect('{cluster[0].address}').producer('t', name='at exit').send, [dict(id=4)])""")
    assert (done.returncode, cluster[0].sql("TABLE t")) == (0, [(4,)])


def test_a_program_that_cannot_say_why_its_batch_is_lost_still_fails(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    sending = f"deltrie.connect('{cluster[0].address}').producer('t', name='mute').send([dict(id='four')])"
    assert run_python(f"import sys; {sending}; sys.stderr.close()").returncode > 0


def test_an_error_that_a_later_thread_handles_does_not_fail_the_program(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT)")
    done = run_python(f"""
import contextlib, threading, time
producer = deltrie.connect('{cluster[0].address}').producer('t', name='handled')
producer.send([dict(id='four')])
def handle():
    time.sleep(1)
    with contextlib.suppress(deltrie.Error):
        producer.flush()
threading.Thread(target=handle).start()""")
    assert (done.returncode, done.stderr) == (0, "")


def test_a_user_without_a_password_does_not_become_the_administrator(cluster):
    with pytest.raises(deltrie.Error, match="^UNAUTHENTICATED"):
        connect(cluster, user="depot")


def test_a_subscriber_that_restarts_goes_on_by_its_token_and_not_by_a_bare_time(cluster):
    cluster[0].sql("CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    last = next(connect(cluster).subscribe("TABLE t"))
    cluster[0].sql("INSERT INTO t VALUES (1)")
    for how in {"after": last.token}, {"after": last.token, "merge": True}, {"after": last.time, "trust_time": True}:
        assert next(connect(cluster).subscribe("TABLE t", **how)).rows.to_pylist() == [{"id": 1, "_diff": 1}]
    with pytest.raises(deltrie.Error, match="trust_time"):
        next(connect(cluster).subscribe("TABLE t", after=last.time))


def test_a_subscriber_whose_time_is_gone_gets_expired(cluster):
    cluster[0].sql("CREATE TABLE t (id INT)")
    for merge in False, True:
        with pytest.raises(deltrie.Expired):
            next(connect(cluster).subscribe("SELECT id FROM t", after=1, trust_time=True, merge=merge))


def test_a_subscriber_that_merges_gets_the_net_changes_of_all_that_has_arrived(cluster, db):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, zero FLOAT8, tags TEXT[], token UUID, span INTERVAL)")
    db.execute("INSERT INTO t SELECT generate_series(1, 4), 0, 0, '{}', gen_random_uuid(), '1 day'")
    dashboard = connect(cluster).subscribe("SELECT * FROM t", merge=True)
    rows = collections.Counter()

    def hear():
        changes = next(dashboard)
        for row in changes.rows.to_pylist():
            count = row.pop("_diff")
            rows[repr(row)] += count
        assert changes.rows.num_rows <= 8
        return changes.time

    hear()
    changes = ["zero = '-0' WHERE id = 2", "tags = NULL WHERE id = 3", "tags = '{NULL}' WHERE id = 4"]
    for change in changes + ["n = n + 1 WHERE id = 1"] * 60:
        db.execute(f"UPDATE t SET {change}")
        time.sleep(0.03)
    expected = connect(cluster).query("SELECT * FROM t").to_pylist()
    times = []
    while rows != collections.Counter(map(repr, expected)):
        times.append(hear())
    assert len(times) < 20


@in_namespace
def test_an_answer_crosses_a_link_on_which_pings_wait_behind_it(start_cluster, request, tmp_path):
    network = Network()
    node = start_cluster(network=network, nodes=1, flags=["--insecure", "--copies", 1])[0]
    node.sql("CREATE TABLE t (id BIGINT); INSERT INTO t SELECT generate_series(1, 400000)")
    far_away = network.plug_in(9)
    network.slow_down(9, "2mbit")
    done = run_python(f"print(len(deltrie.connect('{node.address}', timeout_s=45).query('TABLE t')))", far_away)
    assert done.stdout.strip() == "400000", done.stderr


def test_a_password_and_an_authority_open_a_secure_cluster(start_cluster, tmp_path):
    folder = tmp_path / "credentials"
    assert harness.deltrie("credentials", "--dir", folder, "--hosts", "127.0.0.1").returncode == 0
    cluster = start_cluster(nodes=1, flags=["--copies", 1], credentials=folder)
    client = connect(cluster, password=cluster[0].password(), authority=folder / "ca.pem")
    assert client.query("SELECT 1 AS one").to_pydict() == {"one": [1]}
    with pytest.raises(deltrie.Error, match="^UNAUTHENTICATED"):
        connect(cluster, password="wrong", authority=folder / "ca.pem")


def test_each_row_is_written_and_heard_once_while_every_node_fails_in_turn(start_cluster):
    cluster = start_cluster(nodes=3, workers=1)
    cluster[0].sql("CREATE TABLE t (id BIGINT NOT NULL) WITH (retain = '5 minutes')")
    client = connect(cluster, timeout_s=120)
    subscription = client.subscribe("SELECT * FROM t")
    heard, times = collections.Counter(), [next(subscription).time]

    def listen():
        for changes in subscription:
            times.append(changes.time)
            for row in changes.rows.to_pylist():
                heard[row["id"]] += row["_diff"]
            if -1 in heard:
                return subscription.close()

    def fail_each():
        for node in cluster.nodes:
            node.pause()
            time.sleep(2)
            node.resume()
            cluster.wait_whole()
            node.restart()
            cluster.wait_ready().wait_whole()

    listener, failures = (threading.Thread(target=work, daemon=True) for work in [listen, fail_each])
    listener.start()
    failures.start()
    count = 0
    with client.producer("t", name="steady") as producer:
        while failures.is_alive():
            producer.send({"id": range(count, count + 10)})
            count += 10
            time.sleep(0.01)
        producer.send({"id": [-1]})
    listener.join(120)
    assert heard == dict.fromkeys(range(-1, count), 1)
    assert times == sorted(set(times))
    assert sorted(client.query("SELECT * FROM t")["id"].to_pylist()) == list(range(-1, count))


def test_a_subscriber_that_resumes_keeps_its_columns_after_one_is_added(start_cluster):
    cluster = start_cluster()
    cluster[1].sql("CREATE TABLE t (id BIGINT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2)")
    times = deltrie.connect(cluster[0].address, cluster[1].address).subscribe("SELECT * FROM t WHERE id IN (1, 3);")
    assert next(times).rows.to_pylist() == [{"id": 1, "n": 1, "_diff": 1}]
    cluster[1].sql("ALTER TABLE t ADD COLUMN more INT DEFAULT 7")
    cluster[1].sql("INSERT INTO t VALUES (3, 3)")
    assert next(times).rows.to_pylist() == [{"id": 3, "n": 3, "_diff": 1}]
    cluster[0].kill()
    cluster.wait_ready()[1].sql("DELETE FROM t WHERE id = 1")
    assert next(times).rows.to_pylist() == [{"id": 1, "n": 1, "_diff": -1}]
