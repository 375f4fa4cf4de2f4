"""With credentials, each port refuses a client with none, with wrong ones, or with too few rights."""

import contextlib
import json
import resource
import socket
import ssl
import stat
import time
import urllib.error
from pathlib import Path

import adbc_driver_flightsql.dbapi as adbc
import psycopg
import pyarrow
import pyarrow.flight as flight
import pytest
from harness import Cluster, Node, Producer, Subscriber, deltrie, eventually, expect_status, read
from harness.users import as_user, connect, make_credentials, secure  # noqa: F401
from psycopg import errors


def test_postgres_needs_tls_and_the_right_password(secure):
    with pytest.raises(psycopg.OperationalError, match="encrypted"):
        secure[1].connect(sslmode="disable")
    for user in ("deltrie", "reader", "nobody"):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            secure[1].connect(user=user, password="wrong")
    with connect(secure[1], "reader") as reader:
        assert reader.execute("SELECT current_user").fetchone() == ("reader",)


@pytest.mark.parametrize(
    ("user", "statement"),
    [
        ("reader", "INSERT INTO t VALUES (1)"),
        ("reader", "DELETE FROM t"),
        ("reader", "COPY t FROM STDIN"),
        ("writer", "DROP TABLE t"),
        ("writer", "CREATE MATERIALIZED VIEW v AS SELECT * FROM t"),
        ("writer", "GRANT ADMINISTER TO writer"),
        ("writer", "ALTER USER reader PASSWORD 'mine'"),
    ],
)
def test_postgres_and_http_refuse_what_a_user_may_not_do(secure, user, statement):
    with pytest.raises(urllib.error.HTTPError, match="403"):
        secure[1].http("/sql", (user, f"{user} secret"), {"sql": statement})
    with connect(secure[2], user) as connection:
        connection.execute("SELECT * FROM t")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(statement)


def test_flight_needs_tls_a_password_and_rights(secure):
    with pytest.raises(flight.FlightUnavailableError):
        read(Node(secure[1].port), "SELECT 1")
    for options in (None, as_user("reader", "wrong"), as_user("nobody")):
        with expect_status("UNAUTHENTICATED"):
            read(secure[1], "SELECT 1", options)
    with Producer(secure[1], "t", options=as_user("reader")) as producer, expect_status("PERMISSION_DENIED"):
        producer.write(1, {"a": [1]})
    token = secure[0].flight().authenticate_basic_token("reader", "reader secret")
    assert read(secure[1], "SELECT 1", flight.FlightCallOptions(headers=[token]))[1].num_rows == 1


def test_http_needs_a_password_for_all_but_its_checks(secure):
    for path in ("/", "/console/facts", "/status", "/metrics"):
        for login in (False, ("reader", "wrong")):
            with pytest.raises(urllib.error.HTTPError, match="401"):
                secure[1].http(path, login)
        assert secure[1].http(path, ("reader", "reader secret"))
    assert secure[1].http("/ready", login=False)
    assert deltrie("status", "--at", secure[1].address, "--credentials", secure.credentials).stdout.startswith("Ready")
    assert "--credentials" in deltrie("status", "--at", secure[1].address).stderr


def test_flight_sql_checks_passwords_and_rights(secure):
    def run(user, password, statement):
        options = {"username": user, "password": password}
        options["adbc.flight.sql.client_option.tls_root_certs"] = (secure.credentials / "ca.pem").read_text()
        with adbc.connect(f"grpc+tls://{secure[1].host}:{secure[1].port + 1}", options, autocommit=True) as connection:
            with connection.cursor() as cursor:
                cursor.execute(statement) if isinstance(statement, str) else cursor.adbc_ingest(
                    "t", statement, "append"
                )

    run("reader", "reader secret", "SELECT * FROM t")
    with pytest.raises(adbc.Error, match="UNAUTHENTICATED"):
        run("reader", "wrong", "SELECT * FROM t")
    rows = pyarrow.table({"a": [1]})
    for user, statement in [("reader", "INSERT INTO t VALUES (1)"), ("reader", rows), ("writer", "DROP TABLE t")]:
        with pytest.raises(adbc.Error, match="PERMISSION_DENIED"):
            run(user, f"{user} secret", statement)


def test_a_writer_can_load_and_a_reader_can_only_dump(secure, tmp_path):
    secure[0].sql("CREATE TABLE loaded (a INTEGER)")
    (tmp_path / "ca.pem").write_bytes((secure.credentials / "ca.pem").read_bytes())
    (tmp_path / "in.csv").write_text("a\n1\n")
    for user, command, file, status in [
        ("reader", "load", "in", 1),
        ("writer", "load", "in", 0),
        ("reader", "dump", "out", 0),
    ]:
        (tmp_path / "password").write_text(f"{user} secret")
        login = ["--at", secure[0].address, "--credentials", tmp_path, "--user", user]
        assert deltrie(command, tmp_path / f"{file}.csv", "--table", "loaded", *login).returncode == status
    assert (tmp_path / "out.csv").read_text() == "a\n1\n"


def test_a_command_that_names_a_user_without_credentials_does_not_act_as_the_administrator(cluster, db, tmp_path):
    db.execute("CREATE TABLE guarded (a INTEGER)")
    (tmp_path / "in.csv").write_text("a\n1\n")
    done = deltrie("load", tmp_path / "in.csv", "--table", "guarded", "--at", cluster[0].address, "--user", "reader")
    assert done.returncode == 1 and "needs --credentials" in done.stderr
    assert db.execute("TABLE guarded").fetchall() == []


def test_a_load_that_another_user_runs_again_doubles_nothing(secure, tmp_path):
    secure[0].sql("CREATE TABLE loaded_twice (a INTEGER)")
    (tmp_path / "ca.pem").write_bytes((secure.credentials / "ca.pem").read_bytes())
    (tmp_path / "password").write_text("writer secret")
    (tmp_path / "in.csv").write_text("a\n1\n")
    for user, credentials in [("writer", tmp_path), ("deltrie", secure.credentials)]:
        login = ["--at", secure[0].address, "--credentials", credentials, "--user", user]
        assert deltrie("load", tmp_path / "in.csv", "--table", "loaded_twice", *login).returncode == 0
    assert secure[0].sql("SELECT * FROM loaded_twice") == [(1,)]


def test_only_an_administrator_restores_the_number_of_another_users_producer(secure):
    def restore(user, known_name):
        with secure[0].flight() as client:
            return list(client.do_action(flight.Action("restore producers", json.dumps({known_name: 7}).encode()), user))

    for user, known_name in [("reader", "kept\treader"), ("writer", "kept"), ("writer", "kept\treader")]:
        with expect_status("PERMISSION_DENIED"):
            restore(as_user(user), known_name)
    restore(as_user("writer"), "own\twriter")
    restore(as_user("deltrie", secure[0].password()), "given\twriter")
    for name in ("own", "given"):
        with Producer(secure[0], "t", name, as_user("writer")) as producer:
            assert producer.last_saved()["seq"] == 7


def test_sql_over_http_runs_as_its_user(secure):
    for login in (False, ("writer", "wrong"), ("nobody", "writer secret")):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            secure[1].http("/sql", login, {"sql": "SELECT 1"})
    answer = secure[1].http("/sql", ("writer", "writer secret"), {"sql": "SELECT current_user, NULL; DROP TABLE t"})
    _, row, done, error = map(json.loads, answer.splitlines())
    assert (row, done, error["error"]["sqlstate"]) == ({"row": ["writer", None]}, {"done": "SELECT 1"}, "42501")
    assert "refused a sign-in" in secure[1].log()


def test_another_site_cannot_use_a_browser_against_a_node_on_loopback(cluster):
    for code, headers in [("415", {"Content-Type": "text/plain"}), ("421", {"Host": "attacker.example:7402"})]:
        with pytest.raises(urllib.error.HTTPError, match=code):
            cluster[0].http("/sql", post={"sql": "SELECT 1"}, headers=headers)
    assert cluster[0].http("/sql", post={"sql": "SELECT 1"}, headers={"Host": "localhost:9999"})


@pytest.mark.parametrize("path", ["/status", "/metrics"])
def test_another_site_cannot_watch_a_node_on_loopback(cluster, path):
    with pytest.raises(urllib.error.HTTPError, match="421"):
        cluster[0].http(path, headers={"Host": "attacker.example:7402"})


def test_a_wrong_password_is_told_even_to_a_producer_that_sends_much(secure):
    with Producer(secure[1], "t", options=as_user("writer", "wrong")) as producer, expect_status("UNAUTHENTICATED"):
        producer.write(1, {"a": range(2_000_000)})


def test_strangers_who_say_nothing_keep_no_user_and_no_node_out(start_cluster, tmp_path):
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (min(8192, (most := resource.getrlimit(resource.RLIMIT_NOFILE)[1])), most)
    )
    credentials = make_credentials(tmp_path / "credentials")
    cluster = start_cluster(workers=1, credentials=credentials, flags=["--max-connections", 8])
    with contextlib.ExitStack() as stack:

        def idle(offset, count):
            return [
                stack.enter_context(socket.create_connection((cluster[0].host, cluster[0].port + offset)))
                for _ in range(count)
            ]

        known = stack.enter_context(cluster[0].connect())
        for offset in range(3):
            idle(offset, 100)
        assert known.execute("SELECT 1") and cluster[0].sql("SELECT 1") and cluster[0].status()["ready"]
        assert read(cluster[0], "SELECT 1", as_user("deltrie", cluster[0].password()))[1].num_rows == 1
        # The oldest is closed to make way, long before its handshake's 10 s are up.
        oldest, *_ = idle(3, 1100)
        oldest.settimeout(8)
        assert oldest.recv(1) == b""


def test_a_new_password_or_a_new_user_of_the_same_name_shuts_out_the_old(secure):
    secure[0].sql("CREATE USER twice PASSWORD 'twice secret'; GRANT READ TO twice")
    with connect(secure[1], "twice") as stolen, connect(secure[1], "twice") as own:
        assert secure[1].http("/status", ("twice", "twice secret"))
        own.execute("ALTER USER twice PASSWORD 'another'")
        own.execute("SELECT * FROM t")
        with pytest.raises(errors.InsufficientPrivilege):
            stolen.execute("SELECT * FROM t")
        with pytest.raises(urllib.error.HTTPError, match="401"):
            secure[1].http("/status", ("twice", "twice secret"))
        secure[1].sql("DROP USER twice; CREATE USER twice PASSWORD 'another'; GRANT ADMINISTER TO twice")
        with pytest.raises(errors.InsufficientPrivilege):
            own.execute("SELECT * FROM t")


@pytest.mark.parametrize(
    ("changes", "rights"),
    [
        (["GRANT ADMINISTER TO"], "READ"),
        (["GRANT ADMINISTER TO", "GRANT ADMINISTER TO", "GRANT READ TO"], "READ"),
        (["GRANT WRITE TO", "REVOKE WRITE FROM", "GRANT ADMINISTER TO"], "READ"),
        (["GRANT WRITE TO", "GRANT ADMINISTER TO"], "WRITE"),
        (["GRANT ADMINISTER TO", "GRANT WRITE TO"], "WRITE"),
        (["GRANT ADMINISTER TO", "REVOKE ADMINISTER FROM", "GRANT WRITE TO"], "WRITE"),
    ],
)
def test_a_former_administrator_may_write_only_if_that_was_granted(secure, changes, rights):
    secure[0].sql("DROP USER IF EXISTS former; CREATE USER former PASSWORD 'former secret'; GRANT READ TO former")
    for change in changes:
        secure[0].sql(f"{change} former")
    secure[1].sql("REVOKE ADMINISTER FROM former")
    assert secure[2].sql("SELECT rights FROM pg_user WHERE usename = 'former'") == [(rights,)]


@pytest.mark.parametrize("algorithm", [b"scram-sha-256", b"md5"])
def test_a_hash_does_not_become_a_password(secure, algorithm):
    with contextlib.closing(secure[0].connect()) as db:
        hashed = db.pgconn.encrypt_password(b"secret", b"hashed", algorithm).decode()
    secure[0].sql("DROP USER IF EXISTS hashed; CREATE USER hashed PASSWORD 'md5 is no hash'")
    for change in ("CREATE USER another", "ALTER USER hashed"):
        with pytest.raises(errors.FeatureNotSupported, match="already hashed"):
            secure[0].sql(f"{change} PASSWORD '{hashed}'")


def test_a_password_that_could_not_sign_in_is_refused(secure):
    secure[0].sql("CREATE USER hyphen PASSWORD 'se\u00adcret'")
    for change in ("CREATE USER blank", "ALTER USER hyphen"):
        for password in ("\u00ad\ufe00", "secret\u1d2c", "secre\u0341t"):
            with pytest.raises(errors.InvalidParameterValue, match="invisible"):
                secure[0].sql(f"{change} PASSWORD '{password}'")
    for password in ("se\u00adcret", "\ufb01n\u00e9", "secret\U0001f511"):
        secure[0].sql(f"ALTER USER hyphen PASSWORD '{password}'")
        secure[1].connect(user="hyphen", password=password).close()


def test_a_role_without_login_is_not_given_one(secure):
    for statement in (
        "CREATE ROLE closed PASSWORD 'closed secret'",
        "CREATE ROLE closed PASSWORD 'closed secret' NOLOGIN",
        "CREATE USER closed WITH NOLOGIN PASSWORD 'closed secret'",
        "CREATE USER login NOLOGIN PASSWORD 'closed secret'",
        "ALTER ROLE reader NOLOGIN",
    ):
        with pytest.raises(errors.FeatureNotSupported, match="can't sign in"):
            secure[0].sql(statement)
    secure[0].sql("CREATE ROLE early WITH LOGIN PASSWORD 'early secret'; CREATE ROLE late PASSWORD 'late secret' LOGIN")
    for name in ("early", "late"):
        connect(secure[1], name).close()


def test_a_connection_that_asks_to_be_another_user_does_not_keep_its_rights(secure):
    with pytest.raises(psycopg.OperationalError, match="another user's role"):
        secure[0].connect(options="-c session_authorization=reader").close()
    secure[0].connect(options="-c session_authorization=deltrie").close()


@pytest.mark.parametrize(
    "options",
    [
        "-c transaction_read_only=on",
        "--default-transaction-read-only=true",
        "-c default_transaction_read_only=on -c transaction_read_only=off",
    ],
)
def test_a_connection_that_asks_only_to_read_cannot_write(secure, options):
    with secure[0].connect(options=options) as db:
        for statement in ("INSERT INTO t VALUES (1)", "CREATE TABLE u (a INTEGER)", "GRANT READ TO reader"):
            with pytest.raises(errors.ReadOnlySqlTransaction):
                db.execute(statement)
        db.execute("SELECT * FROM t")


def test_a_connection_that_asks_for_a_lesser_role_does_not_keep_its_rights(secure):
    with pytest.raises(psycopg.OperationalError, match="another user's role"):
        secure[0].connect(options="-c role=reader").close()
    for role in ("none", "reader"):
        secure[0].connect(user="reader", password="reader secret", options=f"-c role={role}").close()


def test_a_node_of_another_cluster_cannot_join(secure, tmp_path):
    def on_its_own(name, credentials):
        cluster = Cluster(tmp_path / name, nodes=1, workers=1, flags=["--copies", 1], credentials=credentials)
        stack.callback(cluster.stop)
        return cluster.wait_ready()[0]

    with contextlib.ExitStack() as stack:
        others = [("plain", None), ("own", make_credentials(tmp_path / "other")), ("same", secure.credentials)]
        outsiders = [on_its_own(*other) for other in others]
        for node in outsiders:
            node.kill()
            if node.credentials != secure.credentials:
                node.wipe()
            node.flags = secure.flags
            node.start()
        time.sleep(3)
        assert [node["address"] for node in secure[0].status()["nodes"]] == [node.address for node in secure.nodes]
        for node in outsiders:
            if not node.has_died():
                assert [member["address"] for member in eventually(node.status)["nodes"]] == [node.address]
            node.kill()


def test_only_an_administrator_can_drain_a_node(secure, tmp_path):
    (tmp_path / "ca.pem").write_bytes((secure.credentials / "ca.pem").read_bytes())
    (tmp_path / "password").write_text("writer secret")
    done = deltrie("drain", secure[2].address, "--at", secure[0].address, "--credentials", tmp_path, "--user", "writer")
    assert done.returncode == 1 and "permission denied" in done.stderr


def test_a_producer_belongs_to_its_user(secure):
    with Producer(secure[1], "t", options=as_user("writer")) as mine:
        mine.write(1, {"a": [1]})
        with Producer(secure[2], "t", mine.name, as_user("deltrie", secure[2].password())) as other:
            assert other.last_saved() == {"seq": 0}
            assert other.write(1, {"a": [2]})["duplicate"] is False
        assert mine.write(2, {"a": [1]})["duplicate"] is False


def test_taking_rights_away_reaches_what_is_already_open(secure):
    secure[0].sql("CREATE USER brief PASSWORD 'brief secret'; GRANT READ TO brief; GRANT WRITE TO brief")
    with (
        connect(secure[1], "brief") as connection,
        Subscriber(secure[2], "SELECT * FROM t", as_user("brief")) as subscriber,
    ):
        connection.execute("INSERT INTO t VALUES (1)")
        secure[0].sql("REVOKE WRITE FROM brief")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("INSERT INTO t VALUES (1)")
        secure[0].sql("DROP USER brief")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("SELECT * FROM t")
        with expect_status("PERMISSION_DENIED"):
            subscriber.through(2**62)


def test_the_port_for_peers_wants_a_certificate_of_this_cluster(secure, tmp_path):
    def is_heard(credentials):
        context = ssl.create_default_context(cafile=secure.credentials / "ca.pem")
        if credentials:
            context.load_cert_chain(credentials / "node.pem", credentials / "node.key")
        with socket.create_connection(("127.0.0.1", secure[0].port + 3), timeout=30) as plain:
            try:
                context.wrap_socket(plain, server_hostname="localhost").recv(1)
            except (ssl.SSLError, ConnectionError):
                return False
            return True

    assert is_heard(secure.credentials)
    assert not is_heard(None) and not is_heard(make_credentials(tmp_path / "other"))


def test_no_secret_is_in_a_log_a_command_line_or_a_file_that_others_can_read(secure):
    with pytest.raises(errors.SyntaxError) as raised:
        secure[0].sql("CREATE USER odd PASSWORD 'reader secret' NONSENSE")
    visible = [str(raised.value), *(node.log() + " ".join(node.arguments()) for node in secure.nodes)]
    assert not any(secret in text for secret in (secure[0].password(), "reader secret") for text in visible)
    for name in ("ca.key", "node.key", "password", "password.scram"):
        assert stat.S_IMODE(Path(secure.credentials, name).stat().st_mode) == 0o600


def test_connections_and_query_time_are_limited(start_cluster):
    (node,) = start_cluster(nodes=1, flags=["--copies", 1, "--max-connections", 2, "--max-query-seconds", 1]).nodes
    endless = "SELECT count(*) FROM generate_series(1, 1000000000000)"
    with node.connect() as first, node.connect():
        with pytest.raises(psycopg.OperationalError, match="too many connections"):
            node.connect()
        first.execute("SET statement_timeout = 0")
        with pytest.raises(errors.QueryCanceled):
            first.execute(endless)
    assert eventually(lambda: node.sql("SELECT 1"))
    with expect_status("DEADLINE_EXCEEDED"):
        read(node, endless)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT repeat('x', 2000000000)",
        "SELECT range(0, 1000000000) FROM pg_class",
        "SELECT 'a' ~ repeat('(a*)*', 20000)",
        "SELECT 'a' ~ repeat('(a*)*', n) FROM generate_series(20000, 20001) n",
        "SELECT " + "nullif(" * 30 + "a" + ", 2)" * 30 + " FROM t",
        "SELECT " + "CAST(" * 40 + "1" + ")" * 40,
        *(
            f"WITH c0 AS (SELECT * FROM {table})"
            + "".join(f", c{n + 1} AS (SELECT * FROM c{n} UNION ALL SELECT * FROM c{n})" for n in range(30))
            + " SELECT * FROM c30"
            for table in ("t", "pg_class")
        ),
        "SELECT * FROM '/etc/passwd', pg_class",
        "SELECT pg_read_file('/etc/passwd')",
        "COPY t TO '/tmp/t'",
    ],
    ids=lambda query: query[:40],
)
def test_a_reader_cannot_reach_files_or_make_a_short_query_cost_gigabytes(secure, query):
    with connect(secure[0], "reader") as reader:
        with pytest.raises(psycopg.Error):
            reader.execute(query)
        assert reader.execute("SELECT 1").fetchone() == (1,)
    assert secure[0].peak_memory_bytes() < 1 << 30
