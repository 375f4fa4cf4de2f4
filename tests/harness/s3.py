"""A real S3 server on loopback, and a relay before it that can hold uploads up."""

import contextlib
import os
import shutil
import socket
import subprocess
import threading
import urllib.request

from .cluster import HOST, ROOT, Ports, eventually, require

KEY_ID = "backup-tests"
SECRET_KEY = "not-in-any-log"


def without_aws():
    """This process's environment, less all that could lead to another S3 server."""
    return {
        name: value for name, value in os.environ.items() if not name.startswith("AWS_") and "PROXY" not in name.upper()
    }


class S3:
    """Has an empty bucket called `bucket`. A command reaches it with `environment`."""

    def __init__(self, dir):
        program = shutil.which("minio") or shutil.which(ROOT / "target/minio/bin/minio")
        require("minio", bool(program))
        (dir / "data/bucket").mkdir(parents=True)
        self.ports = Ports()
        settings = {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": str(dir)}
        settings |= dict.fromkeys(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"], "off")
        command = [program, "server", "--quiet", "--address", f"{HOST}:{self.ports.first}", dir / "data"]
        self.process = subprocess.Popen(command, env=without_aws() | settings)
        self.listener = socket.create_server((HOST, self.ports.first + 1))
        self.environment = without_aws() | {
            "AWS_ENDPOINT_URL": f"http://{HOST}:{self.ports.first + 1}",
            "AWS_ACCESS_KEY_ID": KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        }
        self.received_bytes = 0
        self.limit_bytes = float("inf")
        self.changed = threading.Condition()
        threading.Thread(target=self._accept, daemon=True).start()

    def wait_ready(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        eventually(lambda: opener.open(f"http://{HOST}:{self.ports.first}/minio/health/cluster"), what="S3")
        return self

    def hold_after(self, limit_bytes):
        """Passes nothing on while it has received more than that."""
        with self.changed:
            self.limit_bytes = limit_bytes
            self.changed.notify_all()

    def is_holding(self):
        return self.received_bytes > self.limit_bytes

    def release(self):
        self.hold_after(float("inf"))

    def close(self):
        self.process.kill()
        self.process.wait()
        self.release()
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.ports.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                server = socket.create_connection((HOST, self.ports.first))
                for way in [(client, server, True), (server, client, False)]:
                    threading.Thread(target=self._relay, args=way, daemon=True).start()

    def _relay(self, source, target, is_request):
        with contextlib.suppress(OSError), source:
            while data := source.recv(1 << 16):
                with self.changed:
                    self.received_bytes += len(data) if is_request else 0
                    self.changed.wait_for(lambda: not self.is_holding())
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
