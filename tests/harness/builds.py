"""Other builds of the program, each made by changing a few bytes in a copy of it."""

import re
from pathlib import Path

from .cluster import BINARY, ROOT


def patched(path: Path, *changes: tuple[bytes, bytes]) -> Path:
    program = BINARY.read_bytes()
    for old, new in changes:
        assert old in program and len(old) == len(new), f"{old!r} can't be replaced"
        program = program.replace(old, new)
    path.write_bytes(program + b"\0")
    path.chmod(0o755)
    return path


def with_next_version(path: Path) -> Path:
    """It also has a later cluster version, in which reads use another message and `initcap` gives capitals only."""
    return patched(path, (b"rehearses the next version: 0", b"rehearses the next version: 1"))


def with_other_zone_data(path: Path) -> Path:
    """In its release of the time zone data, Tokyo is eight hours ahead of Greenwich."""
    [samples, *_] = (ROOT / "crates/sql/samples").glob("results-*.txt")
    [release] = re.findall(rb"time zone data (\w+)", samples.read_bytes())
    return patched(path, (release, release[:-1] + b"z"), (b"\nJST-9\n", b"\nJST-8\n"))
