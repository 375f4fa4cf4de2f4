"""A PostgreSQL server for sources and sinks, which can be crashed, and put back from a copy of its disk."""

import glob
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import psycopg

from .cluster import HOST, ROOT, Ports, eventually, require

PASSWORD = "s3cret-of-the-upstream"


def programs(version):
    """The folder of that release's programs, if it is installed."""
    folders = [os.environ.get(f"DELTRIE_TEST_POSTGRES_{version}", ROOT / f"target/postgres-{version}/bin")]
    folders += glob.glob(f"/usr/lib/postgresql/{version}/bin")
    return next((Path(folder) for folder in folders if (Path(folder) / "initdb").exists()), None)


def unprivileged():
    """What runs a command as someone other than root, which PostgreSQL insists on."""
    if os.geteuid() != 0:
        return []
    if Path("/proc/self/uid_map").read_text().split()[2] == "1":
        return ["unshare", "--user", "--map-user=1", "--map-group=1"]
    return ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


class Upstream:
    """It listens at `host`, and has the superuser `postgres`. `settings` replace those that make it a source."""

    def __init__(self, version=15, host=HOST, **settings):
        self.programs = programs(version)
        require(f"PostgreSQL {version}", self.programs is not None)
        self.host, self.ports, self.process = host, Ports(1), None
        self.folder = Path(tempfile.mkdtemp(prefix="upstream-"))
        self.folder.chmod(0o777)
        self.url = self.url_of("postgres")
        self.settings = {"wal_level": "logical", "fsync": "off", "timezone": "UTC", "max_wal_size": "256MB"} | settings
        self.settings |= {"listen_addresses": host, "port": self.ports.first, "unix_socket_directories": ""}
        (self.folder / "password").write_text(PASSWORD)
        setup = ["--no-sync", "--auth=scram-sha-256", "--username=postgres", "--pwfile=password", "--encoding=UTF8"]
        self._spawn("initdb", *setup, "--locale=C", "data").wait()
        with open(self.folder / "data/pg_hba.conf", "a") as rules:
            rules.write("host all all samenet scram-sha-256\n")
        self.start()

    def url_of(self, database):
        url = f"postgresql://postgres:{PASSWORD}@{self.host}:{self.ports.first}/{database}"
        return url if self.host == HOST else url + "?sslmode=disable"

    def _spawn(self, program, *arguments):
        with open(self.folder / "log", "a") as log:
            command = [*unprivileged(), "setpriv", "--pdeathsig=QUIT", self.programs / program, *arguments]
            return subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log, start_new_session=True)

    def start(self):
        """Returns once it takes connections."""
        self.process = self._spawn("postgres", "-D", "data", *(f"--{k}={v}" for k, v in self.settings.items()))
        eventually(self.connect, what="PostgreSQL").close()

    def crash(self):
        """Ends all its processes at once, with no checkpoint."""
        if self.process:
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()
            self.process = None

    def copy_disk(self):
        """It must be down."""
        subprocess.run(["cp", "-a", "data", "copy"], cwd=self.folder, check=True)

    def put_copy_back(self):
        shutil.rmtree(self.folder / "data")
        (self.folder / "copy").rename(self.folder / "data")

    def connect(self, **options):
        return psycopg.connect(self.url, **{"autocommit": True} | options)

    def sql(self, statement, parameters=None):
        """Runs statements on a connection of their own, and returns the first one's rows if it has any."""
        with self.connect() as connection:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall() if cursor.description else None

    def log(self):
        return (self.folder / "log").read_text(errors="replace")

    def close(self):
        self.crash()
        self.ports.close()
        shutil.rmtree(self.folder, ignore_errors=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()
