"""What the commands that save and restore do beside other work, and on clusters that are out of the ordinary."""

import contextlib
import json
import signal
import subprocess

from harness import BINARY, Node, Ports, deltrie, eventually
from harness.commands import run

LONE = {"nodes": 1, "workers": 1, "flags": ["--copies", 1]}


def test_a_dump_has_no_sequence_behind_its_rows(start_cluster, tmp_path):
    node, dump = start_cluster(**LONE)[0], tmp_path / "dump"
    node.sql("CREATE TABLE scans (id SERIAL, note TEXT); INSERT INTO scans (note) VALUES ('a'), ('b'), ('c')")
    node.sql("CREATE TABLE large AS SELECT n, md5(n::text) FROM generate_series(1, 300000) n")
    with subprocess.Popen([BINARY, "dump", dump, "--format", "csv", "--at", node.address]) as dumping:
        eventually(lambda: dumping.poll() is not None or list(dump.glob("*-scans.csv")))
        dumping.send_signal(signal.SIGSTOP)
        try:
            node.sql("TRUNCATE scans RESTART IDENTITY")
        finally:
            dumping.send_signal(signal.SIGCONT)
    assert dumping.returncode == 0
    node.sql("DROP TABLE scans, large")
    run("load", dump, node)
    node.sql("INSERT INTO scans (note) VALUES ('new')")
    assert node.sql("SELECT count(DISTINCT id) FROM scans") == [(4,)]


def test_a_restore_into_a_cluster_that_refuses_writes_says_why(start_cluster, tmp_path):
    node = start_cluster(**LONE)[0]
    node.sql("CREATE TABLE t AS SELECT 1")
    run("backup", tmp_path / "backup", node)
    short = start_cluster("short", nodes=1, workers=1)[0]
    said = tmp_path / "said"
    with said.open("w") as output:
        restore = subprocess.Popen([BINARY, "restore", tmp_path / "backup", "--at", short.address], stderr=output)
    try:
        eventually(lambda: "too few machines" in said.read_text())
    finally:
        restore.kill()
        restore.wait()


def test_a_backup_is_restored_at_an_ipv6_address_with_credentials(tmp_path):
    credentials = tmp_path / "credentials"
    deltrie("credentials", "--dir", credentials, "--hosts", "::1").check_returncode()
    with contextlib.closing(Ports()) as ports:
        node = Node(ports.first, tmp_path / "node", credentials=credentials, host="::1")
        node.flags = ["--seeds", f"[::1]:{node.port}", "--copies", 1, "--workers", 1]
        at = ["--at", f"[::1]:{node.port}", "--credentials", credentials]
        node.start()
        try:
            eventually(lambda: deltrie("init", "--expect", 1, *at).returncode == 0)
            node.sql("CREATE TABLE t (a INT); INSERT INTO t VALUES (1)")
            deltrie("backup", tmp_path / "backup", *at).check_returncode()
            node.sql("DROP TABLE t")
            deltrie("restore", tmp_path / "backup", *at).check_returncode()
            assert node.sql("TABLE t") == [(1,)]
        finally:
            node.kill()


def close_a_window(node):
    node.sql("CREATE TABLE scans (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '10 minutes')")
    node.sql("""CREATE MATERIALIZED VIEW v AS SELECT window_start, count(*)
        FROM TUMBLE(scans, at, INTERVAL '5 minutes') GROUP BY 1 EMIT ON WINDOW CLOSE""")
    node.sql("INSERT INTO scans VALUES (1, '2024-05-01 09:01Z'), (2, '2024-05-01 09:30Z')")
    eventually(lambda: node.sql("SELECT id FROM scans") == [(2,)])


def test_closed_windows_come_back_with_the_run_after_one_that_could_not_read_them(start_cluster, tmp_path):
    old, new, dump = start_cluster("old", **LONE)[0], start_cluster("new", **LONE)[0], tmp_path / "dump"
    close_a_window(old)
    deltrie("dump", dump, "--format", "csv", "--at", old.address).check_returncode()
    manifest = json.loads((dump / "dump.json").read_text())
    (dump / "dump.json").write_text(json.dumps(manifest | {"checksums": {}}))
    [windows] = dump.glob("*v_closed.csv")
    whole = windows.read_text()
    windows.write_text(whole + "unreadable,1,1\n")
    assert "Run this again" in deltrie("load", dump, "--at", new.address).stderr
    windows.write_text(whole)
    run("load", dump, new)
    assert new.sql("TABLE v") == old.sql("TABLE v") != []


def test_a_restore_that_cannot_fill_a_views_closed_windows_stops_nothing(start_cluster, tmp_path):
    node = start_cluster(**LONE)[0]
    close_a_window(node)
    windows = node.sql("TABLE v")
    run("backup", tmp_path / "backup", node)
    node.sql("DROP TABLE scans CASCADE; DROP TABLE IF EXISTS v_closed, scans_late")
    node.sql("CREATE TABLE scans (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '10 minutes')")
    node.sql("""CREATE MATERIALIZED VIEW v AS SELECT window_start, count(*)
        FROM TUMBLE(scans, at, INTERVAL '5 minutes') GROUP BY 1 EMIT ON WINDOW CLOSE""")
    assert "drop that view first" in deltrie("restore", tmp_path / "backup", "--at", node.address).stderr
    run("dump", tmp_path / "dump", node)
    node.sql("DROP MATERIALIZED VIEW v")
    run("restore", tmp_path / "backup", node)
    assert node.sql("TABLE v") == windows


def test_of_restores_that_begin_at_once_none_ends_another(start_cluster, tmp_path):
    """One can never finish, as its file is unreadable. If it has begun, nothing may be saved."""
    node = start_cluster(**LONE)[0]
    for attempt in range(5):
        runs = []
        for name, line in [("good", "1"), ("bad", "unreadable")]:
            (dump := tmp_path / f"{name}{attempt}").mkdir()
            (dump / "t.csv").write_text(f"n\n{line}\n")
            table = {"name": name, "is_table": True, "sql": f"CREATE TABLE {name} (n INT)", "files": ["t.csv"]}
            manifest = {"format": 1, "time": 2 * attempt + len(runs), "relations": [table]}
            (dump / "dump.json").write_text(json.dumps(manifest))
            runs.append(subprocess.Popen([BINARY, "load", dump, "--at", node.address]))
        for each in runs:
            each.wait()
        if node.sql("SELECT 1 FROM pg_tables WHERE tablename = 'bad'"):
            assert "has not finished" in deltrie("dump", tmp_path / f"{attempt}", "--at", node.address).stderr
        node.sql("DROP TABLE IF EXISTS good, bad")
        node.sql('DROP PRODUCER IF EXISTS "deltrie load: restore"')
