"""The connections of sources and sinks to PostgreSQL: TLS, signing in, and time limits."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from harness.following import Following
from harness.network import CLIENTS_HOST, in_namespace, shell, use_hosts_file
from harness.upstream import PASSWORD, Upstream

ALONE = {"nodes": 1, "flags": ["--copies", 1]}
TABLE = "CREATE TABLE t (id int PRIMARY KEY)"


@pytest.fixture
def source(cluster):
    with Upstream(18) as upstream:
        yield Following(cluster[0], upstream)
        cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


def create(node, connection):
    node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{connection}', publication = 'p')")


def test_what_a_connection_string_demands_is_obeyed(source):
    source.publish(TABLE)
    upstream = source.upstream
    pairs = [f"host={upstream.host}", f"port={upstream.ports.first}", "user=postgres", f"password={PASSWORD}"]
    for blank in "\n\t":
        with pytest.raises(psycopg.Error, match="does not support TLS"):
            create(source.node, blank.join([*pairs, "sslmode=require"]))
    with pytest.raises(psycopg.Error, match="target_session_attrs"):
        create(source.node, upstream.url + "?target_session_attrs=read-only")
    create(source.node, "\n".join([*pairs, "target_session_attrs=read-write"]))


@pytest.mark.parametrize("method", ["trust", "password", "md5"])
def test_a_source_signs_in_by_the_older_methods_too(source, method):
    source.upstream.sql(f"SET password_encryption = md5; ALTER ROLE postgres PASSWORD '{PASSWORD}'")
    source.upstream.crash()
    (source.upstream.folder / "data/pg_hba.conf").write_text(f"host all all samenet {method}\n")
    source.upstream.start()
    source.create(TABLE).check_equal()


def test_the_servers_transaction_timeout_ends_neither_a_snapshot_nor_the_log(source):
    upstream = source.upstream
    source.publish("CREATE TABLE t (id int)")
    with upstream.connect() as loader:
        loader.execute("ALTER ROLE postgres SET transaction_timeout = '500ms'")
        source.node.sql(source.statement())
        loader.execute("INSERT INTO t SELECT generate_series(1, 1000000)")
    eventually(lambda: source.node.sql("SELECT count(*) FROM shop.t") == [(1000000,)], 120)


@in_namespace
def test_another_host_is_reached_without_tls_only_if_sslmode_says_so(request, tmp_path, start_cluster):
    shell("ip", "link", "set", "lo", "up")
    shell("ip", "address", "add", CLIENTS_HOST, "dev", "lo")
    node = start_cluster(**ALONE)[0]
    with Upstream(host=CLIENTS_HOST) as upstream:
        source, url = Following(node, upstream), upstream.url.partition("?")[0]
        source.publish(TABLE)
        with pytest.raises(psycopg.Error, match="sslmode=disable"):
            create(node, url)
        create(node, url + "?sslmode=prefer")
        source.check_equal()


@in_namespace
def test_a_snapshot_gives_up_a_connection_that_has_gone_silent(request, tmp_path, start_cluster):
    shell("ip", "link", "set", "lo", "up")
    node = start_cluster(**ALONE)[0]
    with Upstream() as upstream, contextlib.closing(upstream.connect(autocommit=False)) as writer:
        upstream.url += "?tcp_user_timeout=5000"
        source = Following(node, upstream).create(TABLE)
        writer.execute("INSERT INTO t VALUES (1)")
        reloading = ThreadPoolExecutor().submit(node.sql, "ALTER SOURCE shop RELOAD")
        eventually(lambda: upstream.sql("SELECT pid FROM pg_locks WHERE NOT granted"))

        ours = upstream.sql("SELECT client_port FROM pg_stat_activity WHERE application_name = 'deltrie'")
        ports = ", ".join(str(port) for (port,) in ours)
        shell("nft", "add table ip cuts; add chain ip cuts in { type filter hook input priority 0; }")
        for near, far in [("sport", "dport"), ("dport", "sport")]:
            shell("nft", f"add rule ip cuts in tcp {near} {{ {ports} }} tcp {far} {upstream.ports.first} drop")
        upstream.crash()
        upstream.start()
        source.check_equal()
        reloading.result()


@in_namespace
def test_the_next_address_of_a_name_is_tried_if_the_first_is_silent(request, tmp_path, start_cluster):
    shell("ip", "link", "set", "lo", "up")
    use_hosts_file(tmp_path, "127.0.0.2 db.test\n127.0.0.3 db.test\n")
    silent, good = [address[0] for *_, address in socket.getaddrinfo("db.test", 0, type=socket.SOCK_STREAM)]
    node = start_cluster(**ALONE)[0]
    with Upstream(host=good) as upstream, socket.create_server((silent, upstream.ports.first)):
        source = Following(node, upstream)
        source.publish(TABLE + "; INSERT INTO t VALUES (1)")
        create(node, upstream.url.replace(good, "db.test") + "&connect_timeout=4")
        upstream.sql("INSERT INTO t VALUES (2)")
        source.check_equal()
