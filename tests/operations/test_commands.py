"""`deltrie up`, `node` and `status`, the HTTP port, and coming back after everything has stopped."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import urllib.error

import psycopg
import pytest
from harness import BINARY, Node, Ports, Producer, deltrie, eventually


@pytest.fixture
def port():
    with contextlib.closing(Ports()) as ports:
        yield ports.first


@contextlib.contextmanager
def up(*arguments):
    """The process, and what it printed before it said that the cluster is ready."""
    with subprocess.Popen([BINARY, "up", *map(str, arguments)], stdout=subprocess.PIPE, text=True) as process:
        try:
            welcome = ""
            while "Ctrl-C" not in welcome:
                line = process.stdout.readline()
                assert line, welcome
                welcome += line
            yield process, welcome
        finally:
            process.kill()


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def lone_node(dir, port, *flags):
    return ["node", "--dir", dir, "--port", port, "--seeds", f"127.0.0.1:{port}", *flags]


def test_up_stops_on_ctrl_c_and_brings_the_same_data_back(tmp_path, port):
    with up("--dir", tmp_path, "--port", port, "--workers", 1) as (process, welcome):
        assert f"postgresql://deltrie@127.0.0.1:{port}/deltrie" in welcome and "stand-ins" in welcome
        assert len(set(re.findall(r"pid (\d+)", welcome))) == 3
        Node(port).sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
        assert not any(map(is_listening, range(port, port + 12)))
    with up("--dir", tmp_path, "--workers", 1):
        assert Node(port + 8).sql("SELECT * FROM t") == [(1,)]
    eventually(lambda: not any(map(is_listening, range(port, port + 12))), what="the end of a killed command's nodes")


def test_up_remembers_that_one_copy_was_asked_for(tmp_path, port):
    with up("--dir", tmp_path, "--port", port, "--nodes", 1, "--copies", 1) as (process, _):
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    with up("--dir", tmp_path):
        Node(port).sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")


def test_up_remembers_its_credentials_memory_and_workers(tmp_path, port):
    keys, data = tmp_path / "keys", tmp_path / "data"
    assert deltrie("credentials", "--dir", keys, "--hosts", "127.0.0.1").returncode == 0
    settings = ["--nodes", 1, "--copies", 1, "--workers", 7, "--memory", "600MiB", "--credentials", keys]
    with up("--dir", data, "--port", port, *settings) as (process, _):
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    with up("--dir", data):
        with pytest.raises(psycopg.OperationalError):
            Node(port).connect()
        (node,) = Node(port, credentials=keys).status()["nodes"]
        assert (len(node["workers"]), node["memory_limit_bytes"]) == (7, 600 << 20)


def test_up_replaces_its_settings_and_never_writes_over_them(tmp_path, port):
    with up("--dir", tmp_path, "--port", port, "--nodes", 1, "--copies", 1, "--workers", 1) as (process, _):
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    with open(tmp_path / "cluster.json") as before, up("--dir", tmp_path, "--workers", 2):
        assert json.load(before)["workers"] == 1


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL], ids=lambda ending: ending.name)
def test_up_that_is_stopped_before_it_is_ready_remembers_its_settings(tmp_path, port, ending):
    keys, data = tmp_path / "keys", tmp_path / "data"
    assert deltrie("credentials", "--dir", keys, "--hosts", "127.0.0.1").returncode == 0
    settings = ["--dir", data, "--port", port, "--nodes", 4, "--workers", 1, "--credentials", keys]
    with subprocess.Popen([BINARY, "up", *map(str, settings)], stdout=subprocess.DEVNULL) as process:
        try:
            # The command is frozen once it has started its last node, so it doesn't see them become ready.
            eventually((data / "node-3").exists)
            process.send_signal(signal.SIGSTOP)
            assert deltrie("init", "--at", f"127.0.0.1:{port}", "--expect", 4, "--credentials", keys).returncode == 0
        finally:
            process.send_signal(ending)
            process.send_signal(signal.SIGCONT)
    if ending == signal.SIGKILL:
        eventually(lambda: not any(map(is_listening, range(port, port + 16))))
    assert not any(map(is_listening, range(port, port + 16)))
    assert (data / "cluster.json").exists()
    for flags in (["--nodes", 3], ["--port", port + 4]):
        assert "holds a cluster of 4 nodes" in deltrie("up", "--dir", data, *flags).stderr
    with up("--dir", data) as (_, welcome):
        assert len(re.findall(r"pid \d+", welcome)) == 4
        with pytest.raises(psycopg.OperationalError):
            Node(port).connect()


def test_up_that_founded_no_cluster_can_be_given_other_settings(tmp_path, port):
    keys, data = tmp_path / "keys", tmp_path / "data"
    first = ["up", "--dir", data, "--port", port + 4, "--nodes", 2, "--workers", 1]
    assert deltrie("credentials", "--dir", keys, "--hosts", "127.0.0.1").returncode == 0
    (keys / "node.key").unlink()
    assert "node.key" in deltrie(*first, "--credentials", keys).stderr
    assert "--machines" in deltrie(*first, "--machines", 3).stderr
    with socket.create_server(("127.0.0.1", port + 4)):
        assert "in use" in deltrie(*first).stderr
    assert not data.exists()
    # This one fails only after its nodes have started.
    (data / "node-1").mkdir(parents=True)
    (data / "node-1/tables").touch()
    assert f"node 127.0.0.1:{port + 8} stopped" in deltrie(*first).stderr
    with up("--dir", data, "--port", port, "--nodes", 1, "--copies", 1):
        Node(port).sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")


def test_a_second_up_leaves_the_settings_of_one_that_runs(tmp_path, port):
    with up("--dir", tmp_path, "--port", port, "--nodes", 1, "--copies", 1, "--workers", 1):
        # Two that start at once both find no settings.
        (tmp_path / "cluster.json").unlink()
        assert "in use by another" in deltrie("up", "--dir", tmp_path, "--port", port + 4, "--nodes", 1).stderr
        assert not (tmp_path / "cluster.json").exists()


def test_up_is_not_bound_to_a_wrong_guess_at_lost_settings(tmp_path, port):
    settings = ["--dir", tmp_path, "--nodes", 1, "--copies", 1, "--workers", 1]
    with up(*settings, "--port", port) as (process, _):
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    (tmp_path / "cluster.json").unlink()
    assert f"belongs to 127.0.0.1:{port}" in deltrie("up", *settings, "--port", port + 4).stderr
    with up(*settings, "--port", port):
        pass


def test_up_keeps_the_port_of_a_cluster_that_was_stopped_before_it_saved_its_charter(tmp_path, port):
    with up("--dir", tmp_path, "--port", port, "--nodes", 1, "--copies", 1, "--workers", 1) as (process, _):
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    (tmp_path / "node-0/coordinator/charter").unlink(missing_ok=True)
    assert "holds a cluster" in deltrie("up", "--dir", tmp_path, "--port", port + 4).stderr
    assert json.loads((tmp_path / "cluster.json").read_text())["port"] == port


def test_status_prints_what_the_http_port_serves(cluster):
    status = json.loads(deltrie("status", "--at", cluster[1].address, "--json").stdout)
    assert status.keys() == cluster[1].status().keys()
    assert status["ready"] is True and status["time"] > 1.7e12 and status["generation"] >= 1
    assert status["shards_short_of_copies"] == 0
    nodes = sorted(status["nodes"], key=lambda node: node["address"])
    assert [(node["address"], node["machine"], node["up"]) for node in nodes] == [
        (node.address, f"m{index}", True) for index, node in enumerate(cluster.nodes)
    ]
    for node in nodes:
        assert len(node["workers"]) == 2
        assert all(worker.keys() >= {"stored_bytes", "stored_updates", "longest_step_ms"} for worker in node["workers"])
    table = deltrie("status", env=os.environ | {"DELTRIE_AT": cluster[1].address}).stdout
    assert table.startswith("Ready") and all(node.address in table for node in cluster.nodes)


def test_metrics_are_in_the_format_of_prometheus(cluster):
    *lines, last = cluster[0].http("/metrics").splitlines()
    assert last == "# EOF" and "deltrie_ready 1.0" in lines
    for line in lines:
        assert re.fullmatch(r'# (HELP|TYPE) \w+ .+|deltrie_\w+(\{\w+="[^"]*"(,\w+="[^"]*")*\})? [\d.e+-]+', line), line


def test_a_node_that_waits_for_its_cluster_is_alive_but_not_ready(start_cluster):
    cluster = start_cluster(wait=False)
    cluster[1].kill(), cluster[2].kill()
    eventually(lambda: cluster[0].http("/health"))
    assert cluster[0].status()["ready"] is False
    eventually(lambda: deltrie("status", "--at", cluster[0].address).stdout.startswith("Not ready: this node is waiting"))
    with pytest.raises(urllib.error.HTTPError, match="503"):
        cluster[0].http("/ready")
    cluster[1].start(), cluster[2].start()
    assert cluster.wait_ready()[0].http("/ready")


def test_a_node_answers_its_checks_while_it_reads_its_folder_and_other_requests_afterwards(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1).nodes
    node.kill()
    # A pipe in the place of a file holds the start up for as long as we like.
    identity = node.dir / "identity"
    identity.unlink()
    os.mkfifo(identity)
    node.start()
    assert eventually(lambda: node.http("/health")) == "alive\n"
    with socket.create_connection((node.host, node.port + 2), timeout=60) as early:
        early.sendall(b"GET /status HTTP/1.0\r\n\r\n")
        with pytest.raises(urllib.error.HTTPError, match="503"):
            node.http("/ready")
        with open(identity, "w"):
            identity.unlink()
        assert b" 200 " in early.recv(100)


@pytest.mark.parametrize("offset", range(4))
def test_a_port_in_use_is_named(tmp_path, port, offset):
    with socket.create_server(("127.0.0.1", port + offset)):
        for command in (lone_node(tmp_path / "node", port), ["up", "--dir", tmp_path / "up", "--port", port]):
            done = deltrie(*command)
            assert done.returncode == 1 and str(port + offset) in done.stderr and "in use" in done.stderr


def test_status_says_when_no_node_answers(port):
    done = deltrie("status", "--at", f"127.0.0.1:{port}")
    assert done.returncode == 1 and f"no node is running at 127.0.0.1:{port}" in done.stderr


@pytest.mark.parametrize("offset", [-2, -1, 1])
def test_status_says_which_port_names_a_node(cluster, offset):
    done = deltrie("status", "--at", f"127.0.0.1:{cluster[1].port + offset}")
    assert done.returncode == 1 and "named by its first port" in done.stderr


@contextlib.contextmanager
def closed_pipe():
    """Options for a process whose output no one reads."""
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer) as pipe:
        yield {"stdout": pipe, "stderr": pipe}


def test_commands_do_their_work_though_no_one_reads_their_output(cluster, tmp_path):
    cluster[0].sql("CREATE TABLE t (a INTEGER)")
    environment = os.environ | {"DELTRIE_AT": cluster[0].address, "TMPDIR": str(tmp_path)}
    for command in ["status", "dump dump", "load dump", "credentials", "demo --parcels 1k --rate 1k"]:
        with closed_pipe() as output:
            subprocess.run([BINARY, *command.split()], cwd=tmp_path, env=environment, check=True, **output)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["deltrie-credentials", "dump"]


def test_a_node_serves_though_its_log_cannot_be_written(tmp_path, port):
    command = [BINARY, *map(str, lone_node(tmp_path / "node", port, "--workers", 1))]
    with closed_pipe() as output, subprocess.Popen(command, **output) as process:
        try:
            assert deltrie("init", "--at", f"127.0.0.1:{port}", "--expect", 1).returncode == 0
            assert process.poll() is None
        finally:
            process.kill()


def test_a_node_that_a_signal_stops_says_so(start_cluster):
    (node,) = start_cluster(nodes=1, flags=["--copies", 1]).nodes
    node.process.terminate()
    assert node.process.wait() == 0
    node.kill()
    assert "stopping, because a signal" in node.log()


def test_beyond_loopback_a_node_needs_credentials_or_insecure(tmp_path, port):
    done = deltrie(*lone_node(tmp_path / "node", port, "--host", "0.0.0.0"))
    assert done.returncode == 1 and "--insecure" in done.stderr and not (tmp_path / "node").exists()


def test_a_folder_that_is_open_in_another_process_is_refused(cluster, port):
    done = deltrie(*lone_node(cluster[0].dir, port))
    assert done.returncode == 1 and str(cluster[0].dir) in done.stderr and "another process" in done.stderr


def test_a_folder_of_another_cluster_is_refused(start_cluster):
    ours, theirs = start_cluster("ours", workers=1), start_cluster("theirs", workers=1)
    ours[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
    theirs[2].kill(), ours[2].wipe()
    shutil.copytree(theirs[2].dir, ours[2].dir)
    done = deltrie(*ours[2].arguments())
    assert done.returncode == 1 and "cluster" in done.stderr.splitlines()[-1]
    assert eventually(lambda: ours[0].sql("SELECT * FROM t")) == [(1,)]


def test_one_machine_takes_writes_only_if_one_copy_was_asked_for(start_cluster):
    alone = start_cluster("one-copy", nodes=1, flags=["--copies", 1])
    alone[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
    crowded = start_cluster("one-machine", nodes=2, machines=1)
    with pytest.raises(psycopg.OperationalError, match="machine"):
        crowded[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")


def test_killing_every_node_loses_no_row_view_or_number(start_cluster):
    cluster = start_cluster()
    cluster[0].sql("CREATE TABLE t (a INTEGER, b TEXT) WITH (key = 'a'); CREATE INDEX by_b ON t (b)")
    cluster[0].sql("CREATE MATERIALIZED VIEW v AS SELECT b, count(*) AS n FROM t GROUP BY b")
    batch, last = {"a": list(range(1000)), "b": ["x", "y"] * 500}, None
    for seq in range(1, 4):
        with Producer(cluster[seq % 3], "t", "depot") as producer:
            if last:
                assert producer.last_saved() == {"seq": last["seq"], "time": last["time"]}
                assert producer.write(seq - 1, batch) == last | {"duplicate": True}
            ack = producer.write(seq, batch)
            assert not last or ack["time"] > last["time"]
            last = ack
            cluster.restart_all()
        for node in cluster.nodes:
            assert node.sql("SELECT * FROM v ORDER BY b") == [("x", 500 * seq), ("y", 500 * seq)]
            assert node.sql("SELECT count(*) FROM t WHERE b = 'x'") == [(500 * seq,)]


def test_a_node_with_an_empty_folder_rejoins_and_founds_nothing(start_cluster):
    cluster = start_cluster()
    cluster[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t SELECT * FROM generate_series(1, 1000)")
    cluster[0].wipe()
    cluster[0].start()
    assert cluster.wait_ready().wait_whole()[0].sql("SELECT count(*) FROM t") == [(1000,)]


@pytest.mark.parametrize("copies", [1, 3])
def test_a_drained_node_can_be_destroyed_and_no_copy_is_missed(start_cluster, copies):
    cluster = start_cluster(nodes=4, workers=1, flags=["--copies", copies])
    cluster[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t SELECT * FROM generate_series(1, 100000)")
    assert deltrie("drain", "127.0.0.1:9", "--at", cluster[1].address).returncode == 1
    done = deltrie("drain", cluster[0].address, "--at", cluster[0].address)
    assert done.returncode == 0, done.stderr
    cluster[0].wipe()
    status = cluster[1].status()
    assert len(status["nodes"]) == 3 and status["shards_short_of_copies"] == 0
    assert cluster[2].sql("SELECT count(*) FROM t") == [(100_000,)]
