"""Other builds of the program, each made by changing a few bytes in a copy of it."""

import re
import subprocess
from pathlib import Path

from .cluster import BINARY, ROOT, Node

REHEARSAL = b"rehearses the next version: "


def patched(path: Path, *changes: tuple[bytes, bytes]) -> Path:
    program = BINARY.read_bytes()
    for old, new in changes:
        assert old in program and len(old) == len(new), f"{old!r} can't be replaced"
        program = program.replace(old, new)
    path.write_bytes(program + b"\0")
    path.chmod(0o755)
    return path


def name_of(program: Path) -> str:
    return subprocess.run([program, "--version"], capture_output=True, text=True, check=True).stdout.split()[-1]


def of_other_source(path: Path, *changes: tuple[bytes, bytes]) -> Path:
    name = name_of(BINARY).encode()
    return patched(path, (name, b"%016x" % (int(name, 16) ^ 0x5555_5555_5555_5555)), *changes)


def install(node: Node, program: Path) -> None:
    """Has the node's next start be that of `program`, as an operator would in an upgrade from this build or back to it."""
    node.binary = program
    node.flags = [flag for flag in node.flags if not str(flag).startswith("--upgrade=")]
    if program != BINARY:
        node.flags.append(f"--upgrade={name_of(BINARY)},{name_of(program)}")


def can_rehearse() -> bool:
    return REHEARSAL + b"0" in BINARY.read_bytes()


def with_next_version(path: Path) -> Path:
    """It also has a later cluster version, in which `initcap` gives capitals only. No release build can be made so."""
    return of_other_source(path, (REHEARSAL + b"0", REHEARSAL + b"1"))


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
