"""`deltrie credentials` destroys no secret, and succeeds only if what it leaves can be used."""

import resource
import signal
import ssl
import subprocess

import pytest
from harness import BINARY, deltrie


def make(dir, *flags):
    done = deltrie("credentials", "--dir", dir, *flags)
    assert done.returncode == 0, done.stderr


def contents(dir):
    return {file.name: file.read_bytes() for file in dir.iterdir()}


def shake_hands(dir, host="localhost"):
    """Fails unless a client with the folder's authority accepts a server with its certificate."""
    serving = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    serving.load_cert_chain(dir / "node.pem", dir / "node.key")
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = ssl.create_default_context(cafile=dir / "ca.pem").wrap_bio(down, up, server_hostname=host)
    for side in (client, serving.wrap_bio(up, down, server_side=True)):
        with pytest.raises(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()
    return client.getpeercert()


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("is_renewal", [False, True])
def test_a_run_that_cannot_write_changes_nothing_and_the_next_succeeds(tmp_path, is_renewal, is_killed):
    def leave_room_for_keys_but_no_certificate():
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL if is_killed else signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (300, 300))

    if is_renewal:
        make(tmp_path)
    before = contents(tmp_path)
    done = deltrie("credentials", "--dir", tmp_path, preexec_fn=leave_room_for_keys_but_no_certificate)
    assert done.returncode == (-signal.SIGXFSZ if is_killed else 1)
    left = contents(tmp_path).items()
    assert {name: text for name, text in left if not (is_killed and name.endswith(".partial"))} == before
    make(tmp_path, "--hosts", "db.example.com")
    shake_hands(tmp_path, "db.example.com")
    after = contents(tmp_path)
    assert len(after) == 6 and all(after[name] == before[name] for name in before.keys() - {"node.pem"})


def test_a_renewed_certificate_has_a_new_serial_number(tmp_path):
    def renew(host):
        make(tmp_path, "--hosts", host)
        return shake_hands(tmp_path, host)["serialNumber"]

    assert renew("a.example.com") != renew("b.example.com")


def test_runs_at_once_leave_files_that_belong_together(tmp_path):
    for dir in (tmp_path / str(attempt) for attempt in range(20)):
        runs = [subprocess.Popen([BINARY, "credentials", "--dir", dir], stdout=subprocess.DEVNULL) for _ in range(4)]
        assert [run.wait() for run in runs] == [0] * 4
        shake_hands(dir)


@pytest.mark.parametrize("authority", ["gone", "empty", "another's"])
def test_a_folder_without_its_own_authority_is_refused_and_left_untouched(tmp_path, authority):
    dir, other = tmp_path / "own", tmp_path / "other"
    make(dir)
    make(other)
    (dir / "ca.pem").unlink()
    if authority != "gone":
        (dir / "ca.pem").write_text("" if authority == "empty" else (other / "ca.pem").read_text())
    before = contents(dir)
    done = deltrie("credentials", "--dir", dir)
    assert contents(dir) == before
    assert done.returncode == 1 and "ca.pem" in done.stderr
