"""A source takes a server's certificate where libpq does, and nowhere else."""

import subprocess

import psycopg
import pytest
from harness import eventually, require
from harness.cluster import HOST
from harness.following import Following
from harness.network import CLIENTS_HOST, in_namespace, shell
from harness.upstream import PASSWORD, Upstream, unprivileged

ALONE = {"nodes": 1, "flags": ["--copies", 1]}
TABLE = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)"
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes"


def openssl(upstream, command):
    require("openssl")
    subprocess.run([*unprivileged(), "openssl", *command.split()], cwd=upstream.folder, check=True, capture_output=True)


def sign_itself(upstream, name, subject):
    openssl(upstream, f"req -x509 {NEW_KEY} -subj /CN={subject} -keyout {name}.key -out {name}.crt")


def issue(upstream, name, subject, other_names=None):
    """Without `other_names` it has no extensions, as in PostgreSQL's manual."""
    openssl(upstream, f"req -new {NEW_KEY} -subj /CN={subject} -keyout {name}.key -out {name}.csr")
    (upstream.folder / "extensions").write_text(f"subjectAltName={other_names}")
    more = "-extfile extensions" if other_names else ""
    openssl(upstream, f"x509 -req -in {name}.csr -CA root.crt -CAkey root.key -CAcreateserial -out {name}.crt {more}")


def turn_tls_on(upstream, **settings):
    upstream.crash()
    upstream.settings |= {"ssl": "on", "ssl_cert_file": "../server.crt", "ssl_key_file": "../server.key"} | settings
    upstream.start()


@pytest.fixture
def source(cluster):
    with Upstream(18) as upstream:
        for name in ["root", "stranger"]:
            sign_itself(upstream, name, "authority")
        following = Following(cluster[0], upstream)
        following.publish(TABLE)
        yield following


def refusal(source, url):
    """`None` if a source follows the server at `url`."""
    try:
        source.node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', publication = 'p')")
    except psycopg.Error as error:
        assert PASSWORD not in str(error)
        return str(error)
    source.check_equal()
    source.node.sql("DROP SOURCE shop")


def check_agrees_with_libpq(source, urls):
    """Gives how many are taken."""
    is_taken = {url: not subprocess.run(["psql", "-Xwc", "", url], check=False, capture_output=True).returncode for url in urls}
    refusals = {url: refusal(source, url) for url in urls}
    assert {url: why is None for url, why in refusals.items()} == is_taken, refusals
    return sum(is_taken.values())


@pytest.mark.parametrize(
    ("subject", "other_names", "names_that_fit"),
    [
        ("db", "DNS:db.test", 0),
        ("LocalHost", None, 1),
        ("*", None, 0),
        ("localhost", "DNS:db.test", 0),
        ("db", f"DNS:localhost,IP:{HOST}", 2),
        (HOST, None, 1),
        (HOST, "IP:10.0.0.9", 0),
    ],
)
def test_each_mode_checks_what_it_does_in_libpq(source, subject, other_names, names_that_fit):
    upstream = source.upstream
    issue(upstream, "server", subject, other_names)
    turn_tls_on(upstream)
    urls = [
        f"{upstream.url.replace(HOST, host)}?sslmode={mode}&sslrootcert={upstream.folder}/{root}.crt"
        for mode, host in [("require", HOST), ("verify-ca", HOST), ("verify-full", HOST), ("verify-full", "localhost")]
        for root in ["root", "stranger"]
    ]
    assert check_agrees_with_libpq(source, urls) == 2 + names_that_fit


def test_a_wildcard_stands_for_any_one_label(source):
    upstream = source.upstream
    issue(upstream, "server", "db", "DNS:*.db.test,DNS:*.internal")
    turn_tls_on(upstream)
    hosts = ["a.db.test", "a_b.db.test", "db.internal", "b.a.db.test", "db.test", "internal"]
    options = f"?hostaddr={HOST}&sslmode=verify-full&sslrootcert={upstream.folder}/root.crt"
    assert check_agrees_with_libpq(source, [upstream.url.replace(HOST, host) + options for host in hosts]) == 3


def test_a_server_may_be_its_own_authority_and_may_ask_for_our_certificate(source):
    upstream, folder = source.upstream, source.upstream.folder
    sign_itself(upstream, "server", "localhost")
    issue(upstream, "client", "postgres")
    (folder / "data/pg_hba.conf").write_text("hostssl all all samenet scram-sha-256 clientcert=verify-full\n")
    url = upstream.url.replace(HOST, "localhost") + f"?sslmode=verify-full&sslrootcert={folder}/server.crt"
    upstream.url = url + f"&sslcert={folder}/client.crt&sslkey={folder}/client.key"
    turn_tls_on(upstream, ssl_ca_file="../root.crt")
    assert check_agrees_with_libpq(source, [url, upstream.url]) == 1
    assert "can't be used as sslkey" in refusal(source, upstream.url.replace("client.key", "root.key"))
    assert "can't be used as sslrootcert" in refusal(source, upstream.url.replace("server.crt", "missing.crt"))


def test_channel_binding_that_is_required_is_done_before_any_password_is_sent(source):
    upstream = source.upstream
    url = upstream.url + "?channel_binding=require"
    assert "needs TLS" in refusal(source, url)
    issue(upstream, "server", "db")
    turn_tls_on(upstream)
    assert check_agrees_with_libpq(source, [url, url.replace("require", "disable"), upstream.url]) == 3
    (upstream.folder / "data/pg_hba.conf").write_text("host all all samenet password\n")
    turn_tls_on(upstream)
    assert check_agrees_with_libpq(source, [url, upstream.url]) == 1


@in_namespace
def test_another_host_gets_no_password_until_it_has_proved_who_it_is(request, tmp_path, start_cluster, monkeypatch):
    shell("ip", "link", "set", "lo", "up")
    shell("ip", "address", "add", CLIENTS_HOST, "dev", "lo")
    with Upstream(host=CLIENTS_HOST, log_connections="on") as upstream:
        sign_itself(upstream, "root", "authority")
        sign_itself(upstream, "server", CLIENTS_HOST)
        turn_tls_on(upstream)
        monkeypatch.setenv("SSL_CERT_FILE", str(upstream.folder / "root.crt"))
        source = Following(start_cluster(**ALONE)[0], upstream)
        node, url = source.node, upstream.url.partition("?")[0] + "?application_name=ours"
        source.publish(f"{TABLE}; CREATE TABLE back (id int PRIMARY KEY)")
        node.sql(TABLE)
        sink = f"CREATE SINK s FROM t INTO POSTGRES (connection = '{url}', table = 'back')"
        with pytest.raises(psycopg.Error, match="sslrootcert=/path"):
            node.sql(sink)
        assert "does not prove that it is" in refusal(source, url)
        assert "application_name=ours" not in upstream.log()
        assert refusal(source, url + "&sslmode=require") is None
        assert refusal(source, url + f"&sslrootcert={upstream.folder}/server.crt") is None

        issue(upstream, "server", "db", "DNS:db.test")
        turn_tls_on(upstream)
        assert "does not prove" in refusal(source, url) and "does not prove" in refusal(source, url + "&sslmode=verify-ca")
        issue(upstream, "server", "db", f"IP:{CLIENTS_HOST}")
        turn_tls_on(upstream)
        sign_itself(upstream, "stranger", "stranger")
        assert "does not prove" in refusal(source, url + f"&sslrootcert={upstream.folder}/stranger.crt")
        assert refusal(source, url) is None and refusal(source, url + "&sslrootcert=system") is None
        node.sql(sink)
        eventually(lambda: upstream.sql("SELECT * FROM back") == [(1,)])
