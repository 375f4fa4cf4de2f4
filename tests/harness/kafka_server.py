"""One process of Apache Kafka. It needs Java 17, and Maven to fetch the jars into target/."""

import fcntl
import signal
import subprocess
import sys
from pathlib import Path

from .cluster import ROOT, require

VERSION = "4.4.0"
PACKAGES = [
    ("org.apache.kafka", "kafka_2.13", VERSION),
    ("org.apache.kafka", "kafka-tools", VERSION),
    ("org.apache.logging.log4j", "log4j-slf4j-impl", "2.25.5"),
]
# Only how often Kafka looks for work differs from its defaults, so that a test need not wait minutes.
PROMPT = {"log.retention.check.interval.ms": 500, "log.cleaner.backoff.ms": 500, "log.initial.task.delay.ms": 500}


def jars() -> Path:
    require("java")
    require("mvn")
    folder = ROOT / "target" / f"apache-kafka-{VERSION}"
    folder.mkdir(exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "lib").exists():
            name = "<groupId>{}</groupId><artifactId>{}</artifactId><version>{}</version>".format
            needs = "".join(f"<dependency>{name(*package)}</dependency>" for package in PACKAGES)
            body = f"<modelVersion>4.0.0</modelVersion>{name('tests', 'kafka', 1)}<dependencies>{needs}</dependencies>"
            (folder / "pom.xml").write_text(f"<project>{body}</project>")
            goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"
            subprocess.run(
                ["mvn", "-q", "-B", goal, "-DoutputDirectory=new"], cwd=folder, stdout=sys.stderr, check=True
            )
            (folder / "new").rename(folder / "lib")
    return folder / "lib"


def java(*arguments: object) -> list[str]:
    """The command for one of Kafka's programs, such as `org.apache.kafka.tools.LeaderElectionCommand`."""
    flags = ["-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dlog4j2.level=WARN"]
    return ["java", *flags, "-cp", f"{jars()}/*", *map(str, arguments)]


class Server:
    def __init__(self, folder: Path, cluster_id: str, settings: dict[str, object]) -> None:
        folder.mkdir(parents=True)
        self.folder, self.data, self.cluster_id = folder, folder / "data", cluster_id
        self.settings = settings | {"log.dirs": self.data}
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        file = self.folder / "server.properties"
        file.write_text("".join(f"{name}={value}\n" for name, value in self.settings.items()))
        with open(self.folder / "log", "a") as log:
            if not self.data.exists():
                formatting = java("kafka.tools.StorageTool", "format", "-t", self.cluster_id, "-c", file)
                subprocess.run(formatting, stdout=log, stderr=log, check=True)
            self.process = subprocess.Popen(java("kafka.Kafka", file), stdout=log, stderr=log)

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)
            if number in (signal.SIGTERM, signal.SIGKILL):
                self.process.wait()

    def pause(self) -> None:
        self.signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.signal(signal.SIGCONT)

    def stop(self) -> None:
        self.signal(signal.SIGTERM)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
