"""`deltrie demo`, at a terminal."""

import contextlib
import fcntl
import os
import pty
import subprocess
import termios

from harness.cluster import BINARY, Ports


def test_keys_kill_a_node_and_start_it_and_end_with_a_check_of_the_answers(tmp_path):
    terminal, line = pty.openpty()

    def read_until(text):
        seen = b""
        while text.encode() not in seen:
            seen += os.read(terminal, 65536)
        return seen.decode()

    with contextlib.closing(Ports()) as ports:
        demo = subprocess.Popen(
            [BINARY, "demo", "--parcels", "20k", "--rate", "2k", "--port", str(ports.first)],
            env=os.environ | {"TMPDIR": str(tmp_path)},
            stdin=line,
            stdout=line,
            stderr=line,
            start_new_session=True,
            preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),  # noqa: PLW1509
        )
        os.close(line)
        try:
            read_until("Alder Docks")
            for key, outcome in [("", "One node is down"), ("", "Enter kills a node"), ("q", "right=true")]:
                os.write(terminal, f"{key}\n".encode())
                screen = read_until(outcome)
            assert "Answers: all right" in screen and screen.count("steady for") == 1, screen
            assert demo.wait() == 0
        finally:
            demo.kill()
            demo.wait()
            os.close(terminal)
