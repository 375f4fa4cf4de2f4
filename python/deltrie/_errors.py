"""Why a request failed, sorted by what a program should do about it."""

import contextlib
import re
from collections.abc import Iterator

import pyarrow as pa
from pyarrow import flight


class Error(Exception):
    """The cluster refused a request. `status` names the kind, such as `INVALID_ARGUMENT`."""

    def __init__(self, status: str, message: str) -> None:
        super().__init__(status, message)
        self.status = status
        self.message = message

    def __str__(self) -> str:
        return f"{self.status}: {self.message}"


class Unavailable(Error):
    """No node could serve in time. A batch that was not acknowledged may or may not have taken effect."""


class Expired(Error):
    """That time can no longer be read. A subscriber must start again from a snapshot."""


class Superseded(Error):
    """Another producer of the same name has taken over."""


_KINDS = {"UNAVAILABLE": Unavailable, "OUT_OF_RANGE": Expired, "ABORTED": Superseded}
# A node starts each message with its status. pyarrow may put words before that, and gRPC's details after it.
_FROM_A_NODE = re.compile(r"(?:(?:Flight|gRPC) [\w ,-]+: )?([A-Z_]{7,}): (.*)", re.DOTALL)
_DETAILS = re.compile(r"\.? (?:gRPC client debug context|Detail|Client context): ")


@contextlib.contextmanager
def translated() -> Iterator[None]:
    """Turns pyarrow's exceptions into these."""
    try:
        yield
    except (flight.FlightError, pa.ArrowException, OSError) as error:
        text = _DETAILS.split(str(error.args[0] if error.args else error))[0]
        if found := _FROM_A_NODE.match(text):
            raise _KINDS.get(found[1], Error)(found[1], found[2]) from None
        if isinstance(error, (flight.FlightError, OSError, pa.ArrowCancelled)):
            raise Unavailable("UNAVAILABLE", text) from None
        raise
