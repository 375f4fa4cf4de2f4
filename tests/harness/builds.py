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
    return patched(path, (release, release[:-1] + b"z"), (end_of_tokyos_rules(9), end_of_tokyos_rules(8)))


def with_other_library(path: Path) -> Path:
    """It says that it was built with another release of a library that prints dates."""
    return patched(path, (b'name = "chrono"\nversion = "0', b'name = "chrono"\nversion = "9'))


def end_of_tokyos_rules(hours: int) -> bytes:
    """In the TZif format: its last offset, its abbreviations, and its rule for the future."""
    return (hours * 3600).to_bytes(4) + b"\0\x08LMT\0JDT\0JST\0\nJST-%d\n" % hours
