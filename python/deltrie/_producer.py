"""A producer that outlives any node.

Each batch is numbered once, and kept until it is acknowledged. When a stream fails, the others go to another node under
the same numbers, so each takes effect exactly once. It also leaves a node that says that it is crowded, and goes
back to its first node once that serves again.

It stops when another producer of its name takes over. But a stream that it gave up on can do that too, from a node that
was only paused. The cluster knows such a stream by its instance.
"""

import collections
import contextlib
import json
import secrets
import sys
import threading
import traceback
from typing import Any, Self

import pyarrow as pa
from pyarrow import flight

from . import _exit
from ._batches import as_batch
from ._errors import Error, Superseded, Unavailable, translated
from ._nodes import Nodes, encode

# A node recognises a producer's last 1,024 batches.
_MAX_UNANSWERED_BATCHES = 1_000
_MAX_UNANSWERED_BYTES = 64 << 20
_EXIT_POLL_S = 0.1


class Producer:
    """Made by `Cluster.producer`. Leaving a `with` block, or the program, waits until every batch is saved.
    If one can't be at the program's end, the exit status is a failure.

    After an error it sends nothing more. Batches up to number `saved` have taken effect, and a new producer of the
    same name knows whether any later one has.
    """

    saved: int
    """The number of the last batch that is known to be saved, or 0. A program that restarts goes on from here."""
    time: int | None
    """The time at which that batch took effect."""

    def __init__(self, nodes: Nodes, table: str, name: str) -> None:
        last = nodes.anywhere(lambda client: nodes.act(client, "producer", {"producer": name}))
        self.saved, self.time = last["seq"], last.get("time")
        self._nodes = nodes
        self._command: dict[str, Any] = {"table": table, "producer": name, "instance": secrets.randbits(53)}
        self._changed = threading.Condition()
        self._unanswered: collections.deque[pa.RecordBatch] = collections.deque()
        self._unanswered_bytes = 0
        self._is_closed = self._has_stream_ended = False
        self._error: Exception | None = None
        self._has_raised = self._is_guarded = self._is_in_block = False
        self._last_sent = self.saved
        self._sender = threading.Thread(target=self._run, name=f"deltrie producer {name}", daemon=True)
        self._sender.start()

    def send(self, rows: Any) -> int:
        """Queues one batch, which takes effect at one time, and returns its number. It waits if many are unanswered.

        `rows` are a list of dicts, or anything that `pyarrow.table` takes: an Arrow table or batch, a data frame, or a
        dict of columns. A column `_diff` gives signed counts. They are copied.

        In a child of `multiprocessing`, outside a `with` block, it waits until the batch is saved.
        """
        batch = as_batch(rows)
        with self._changed:
            self._changed.wait_for(lambda: self._error or self._has_room())
            self._raise_any_error()
            if self._is_closed:
                raise ValueError("the producer is closed")
            self._unanswered.append(batch)
            self._unanswered_bytes += batch.nbytes
            self._changed.notify_all()
            number = self.saved + len(self._unanswered)
            if _exit.is_unheeded() and not self._is_in_block:
                self.flush()
            elif _exit.is_in_handler():
                self._guard_exit()
            elif not self._is_guarded:
                self._is_guarded = True
                # Some versions of Python start no threads once the main one has ended.
                with contextlib.suppress(RuntimeError):
                    _exit.Guard(target=self._guard_exit, name=self._sender.name, daemon=False).start()
            return number

    def flush(self) -> int | None:
        """Waits until every batch is saved and visible, and returns the time of the last."""
        with self._changed:
            self._changed.wait_for(lambda: self._error or not self._unanswered)
            self._raise_any_error()
            return self.time

    def close(self) -> None:
        """Flushes, and ends the stream."""
        try:
            self.flush()
        finally:
            self._stop()
        self._sender.join()

    def __enter__(self) -> Self:
        self._is_in_block = True
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        if error is None:
            self.close()
        elif isinstance(error, KeyboardInterrupt) or error is self._error:
            self._stop()
        else:
            try:
                self.close()
            except Error as failure:
                if isinstance(error, SystemExit):
                    raise
                error.add_note(f"The producer failed too, after batch {self.saved}: {failure}")

    def _raise_any_error(self) -> None:
        if self._error:
            self._has_raised = True
            raise self._error

    def _guard_exit(self) -> None:
        """Keeps the program from ending with batches unanswered, or with success after an error that nobody has heard of."""
        with self._changed:
            while self._unanswered and not self._has_raised:
                if self._error and _exit.has_begun():
                    break
                self._changed.wait(_EXIT_POLL_S)
            else:
                self._is_guarded = False
                return
        try:
            print(f"{self._sender.name} has saved its batches only up to number {self.saved}:", file=sys.stderr)
            traceback.print_exception(self._error)
        finally:
            _exit.fail()

    def _stop(self, cause: Error | None = None) -> None:
        with self._changed:
            self._is_closed = True
            if self._unanswered:
                cause = cause or Error("CANCELLED", "the producer was closed with batches unanswered")
                self._error = self._error or cause
            self._changed.notify_all()

    def _has_room(self) -> bool:
        return len(self._unanswered) < _MAX_UNANSWERED_BATCHES and self._unanswered_bytes < _MAX_UNANSWERED_BYTES

    def _run(self) -> None:
        try:
            while schema := self._next_schema():
                try:
                    with translated():
                        self._stream(schema)
                except Error as failure:
                    if not isinstance(failure, Unavailable) and failure.status != "RESOURCE_EXHAUSTED":
                        raise
                    self._nodes.move_on(failure)
        except Exception as error:  # noqa: BLE001 - The caller's thread raises it.
            with self._changed:
                self._error = self._error or error
                self._changed.notify_all()
        finally:
            self._nodes.close()

    def _next_schema(self) -> pa.Schema | None:
        """Waits until there is a batch to open a stream for."""
        with self._changed:
            if not self._unanswered:
                self._nodes.note_progress()
            self._changed.wait_for(lambda: self._is_closed or self._unanswered)
            self._has_stream_ended = False
            return None if self._is_closed else self._unanswered[0].schema

    def _stream(self, schema: pa.Schema) -> None:
        """Sends batches until one has other columns, another node is better or it is closed, and waits for their answers."""
        descriptor = flight.FlightDescriptor.for_command(encode(self._command))
        writer, answers = self._nodes.client().do_put(descriptor, schema, self._nodes.options)
        sent, first_new = self.saved, self._last_sent + 1
        listener = threading.Thread(target=self._listen, args=[answers, first_new], daemon=True)
        listener.start()
        try:
            while (batch := self._batch_after(sent)) is not None and batch.schema.equals(schema):
                # Only with a batch in hand: an idle producer keeps its stream, by which it hears of a successor.
                if self._nodes.sees_home(self._command["producer"]) or self._nodes.less_crowded():
                    break
                sent += 1
                self._last_sent = max(self._last_sent, sent)
                writer.write_with_metadata(batch, encode({"seq": sent}))
                if sent == first_new:
                    # If another producer has used this number, no later batch may take effect.
                    with self._changed:
                        self._changed.wait_for(lambda: self.saved == first_new or self._is_over())
            writer.done_writing()
        finally:
            listener.join()
            # This raises whatever ended the stream.
            writer.close()
        if self.saved < sent:
            raise Unavailable("UNAVAILABLE", "a node ended a producer's stream")
        self._nodes.go_home_if_seen()
        self._nodes.leave_if_crowded()

    def _is_over(self) -> bool:
        return self._is_closed or self._has_stream_ended

    def _batch_after(self, sent: int) -> pa.RecordBatch | None:
        with self._changed:
            self._changed.wait_for(lambda: self._is_over() or sent < self.saved + len(self._unanswered))
            return None if self._is_over() else self._unanswered[sent - self.saved]

    def _listen(self, answers: flight.FlightMetadataReader, first_new: int) -> None:
        """Batches from number `first_new` on have never been sent before."""
        # The sender hears of any error too.
        with contextlib.suppress(flight.FlightError, pa.ArrowException, OSError):
            while (answer := answers.read()) is not None:
                acknowledgement = json.loads(answer.to_pybytes())
                if acknowledgement["duplicate"] and acknowledgement["seq"] >= first_new:
                    self._stop(Superseded("ABORTED", f"another producer of this name has saved batch {first_new}"))
                    break
                self._nodes.note_progress()
                if acknowledgement.get("crowded"):
                    self._nodes.note_crowded()
                # Later streams mean the same columns, whatever is renamed.
                self._command.setdefault("names_at", acknowledgement.get("names_at", acknowledgement["time"]))
                self._command.setdefault("later_names", {}).update(acknowledgement.get("later_names", {}))
                with self._changed:
                    self._unanswered_bytes -= self._unanswered.popleft().nbytes
                    self.saved, self.time = acknowledgement["seq"], acknowledgement["time"]
                    self._changed.notify_all()
        with self._changed:
            self._has_stream_ended = True
            self._changed.notify_all()
