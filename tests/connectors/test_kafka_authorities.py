"""Without `tls_ca`, a Kafka client trusts the authorities that the machine does."""

import contextlib
import shutil
import socket
import ssl
import threading

import psycopg
import pytest
from harness import require
from harness.users import make_credentials


@contextlib.contextmanager
def tls_port(credentials):
    """A port with a certificate of `credentials`' authority, and the first bytes of each client that has trusted it."""
    context, heard = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    context.load_cert_chain(credentials / "node.pem", credentials / "node.key")

    def serve(listener):
        with contextlib.suppress(OSError):
            while True:
                client, _ = listener.accept()
                with contextlib.suppress(OSError), client, context.wrap_socket(client, server_side=True) as secured:
                    heard.append(secured.recv(100))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=(listener,), daemon=True).start()
        yield listener.getsockname()[1], heard
        listener.shutdown(socket.SHUT_RDWR)


def test_a_source_trusts_the_systems_authorities_unless_it_has_its_own(start_cluster, tmp_path):
    require("unshare")
    known, unknown, system = make_credentials(tmp_path / "known"), make_credentials(tmp_path / "unknown"), tmp_path / "certs"
    system.mkdir()
    shutil.copy(known / "ca.pem", system / "ca-certificates.crt")
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    node, script = cluster[0], f'mount --bind {system} /etc/ssl/certs && exec "$@"'
    node.prefix = ["env", "-u", "SSL_CERT_FILE", "-u", "SSL_CERT_DIR", "unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    node.restart()
    cluster.wait_ready()

    def is_trusted(credentials, option):
        with tls_port(credentials) as (port, heard):
            with pytest.raises(psycopg.Error):
                node.sql(f"CREATE SOURCE s (a INT) FROM KAFKA (brokers = 'localhost:{port}', topic = 't', {option})")
            return any(heard)

    assert is_trusted(known, "tls = true")
    assert not is_trusted(unknown, "tls = true")
    assert not is_trusted(known, f"tls_ca = '{(unknown / 'ca.pem').read_text()}'")
