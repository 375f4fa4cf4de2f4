"""Sends statements that are expected to wait, so that a test can interleave connections from one thread."""

import select
import time

from psycopg.pq import DiagnosticField


class Sent:
    """A statement that has been sent, and whose answer has not been read."""

    def __init__(self, connection, text):
        self.connection = connection.pgconn
        self.connection.send_query(text.encode())
        self.answers, self.has_ended = [], False

    def ends_within(self, seconds):
        deadline = time.monotonic() + seconds
        while not self.has_ended:
            if self.connection.is_busy():
                if not select.select([self.connection.socket], [], [], max(0, deadline - time.monotonic()))[0]:
                    return False
                self.connection.consume_input()
            elif (answer := self.connection.get_result()) is None:
                self.has_ended = True
            else:
                self.answers.append(answer)
        return True

    def answer(self):
        assert self.ends_within(60), "the statement hangs"
        return self.answers[-1]

    def outcome(self):
        """Its SQLSTATE if it fails, and else its tag."""
        return (self.answer().error_field(DiagnosticField.SQLSTATE) or self.answer().command_status).decode()

    def rows(self):
        answer = self.answer()
        cells = ([answer.get_value(row, at) for at in range(answer.nfields)] for row in range(answer.ntuples))
        return [tuple(cell and cell.decode() for cell in row) for row in cells]


def waiting(connection, text):
    sent = Sent(connection, text)
    assert not sent.ends_within(0.3), f"it did not wait, and gave {sent.outcome()}"
    return sent
