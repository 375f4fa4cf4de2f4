"""Events under a watermark, some of them late, and the checks of late rows and closed windows.

Which rows are late depends on timing. So the checks learn that from the table of late rows, and hold all else against it.
"""

import bisect
import collections
import itertools
import math
import time

import pyarrow as pa

from . import workload

DELAY_MS, SLIDE_MS = 3_000, 5_000
COLUMNS = "id BIGINT, depot INTEGER"
LIVE, LATE, TUMBLED, HOPPED = range(4)
SIZES_MS = {TUMBLED: SLIDE_MS, HOPPED: 2 * SLIDE_MS}
# Each batch of `accounts` replaces this row, so `batch` says as of when a window has read that table.
BATCH = f"(SELECT max(branch) FROM accounts WHERE account = {workload.COUNTER - 1})"
WINDOW = "SELECT window_start, depot, count(*) AS n, sum(id)::bigint AS total, {} AS batch FROM {} GROUP BY 1, 2 EMIT ON WINDOW CLOSE"
DEFINITIONS = [
    f"CREATE TABLE events ({COLUMNS}, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '{DELAY_MS} ms')",
    "CREATE MATERIALIZED VIEW tumbled AS " + WINDOW.format(BATCH, f"TUMBLE(events, at, INTERVAL '{SLIDE_MS} ms')"),
    "CREATE MATERIALIZED VIEW hopped AS " + WINDOW.format(0, f"HOP(events, at, INTERVAL '{SLIDE_MS} ms', INTERVAL '{2 * SLIDE_MS} ms')"),
]
ROWS = "SELECT {} AS part, id AS key, depot, 0::bigint AS n, 0::bigint AS total, 0 AS batch FROM {}"
CLOSED = "SELECT {}, (extract(epoch FROM window_start) * 1000)::bigint, depot, n, total, batch FROM {}"
# One statement reads all four at one time.
ALL = " UNION ALL ".join(
    [ROWS.format(LIVE, "events"), ROWS.format(LATE, "events_late"), CLOSED.format(TUMBLED, "tumbled"), CLOSED.format(HOPPED, "hopped")]
)
DEFINITIONS.append(f"CREATE MATERIALIZED VIEW timed AS {ALL}")
MEANING = "events and their windows"
FOLLOWED = {"SELECT * FROM timed": MEANING}
QUESTIONS = FOLLOWED | {ALL: MEANING}

Event = collections.namedtuple("Event", "id depot at_ms time")


def events(random, producer):
    """One in eight is behind by up to four times the delay. An outage makes others late too."""
    ids = itertools.count(producer * 10**7)
    while True:
        behind_ms = [random.randrange(4 * DELAY_MS if random.random() < 1 / 8 else 500) for _ in range(3)]
        # Times are whole tenths of a second, so that some lie just on a window's edge.
        rows = [(next(ids), random.randrange(3), (int(1000 * time.time()) - ms) // 100 * 100, 1) for ms in behind_ms]
        types = pa.int64(), pa.int32(), pa.timestamp("ms", "UTC"), pa.int64()
        yield rows, pa.record_batch(list(map(pa.array, zip(*rows), types)), ["id", "depot", "at", "_diff"])


def starts_of(event, part):
    last = event.at_ms // SLIDE_MS * SLIDE_MS
    return range(last, last - SIZES_MS[part], -SLIDE_MS)


class Timeline:
    """The acknowledged events in order of their commits, and the readings that come before any batch that is in doubt."""

    def __init__(self, history):
        times = history.batch_times()
        sent = [(each, times.get((each["client"], each["seq"]))) for each in history.of("sent") if each["table"] == "events"]
        horizon = min((history.floor(each["end"]) for each, time in sent if not time), default=math.inf)
        self.events = sorted((Event(*row[:3], time) for each, time in sent if time for row in each["rows"]), key=lambda it: it.time)
        self.readings = [each for each in history.readings(MEANING) if each[0]["time"] <= horizon]
        self.late = {row[1] for _, rows in self.readings for row in rows if row[0] == LATE}
        self._newest_ms = [-math.inf, *itertools.accumulate((event.at_ms for event in self.events), max)]

    def count_through(self, time):
        return bisect.bisect_right(self.events, time, key=lambda event: event.time)

    def highest_watermark_ms(self, time):
        return self._newest_ms[self.count_through(time)] - DELAY_MS

    def replay(self):
        """Each reading with its rows by part, and the events that have been committed since the one before."""
        done = 0
        for reading, rows in self.readings:
            parts = collections.defaultdict(list)
            for part, *row in rows:
                parts[part].append(tuple(row))
            yield reading, parts, self.events[done : (done := self.count_through(reading["time"]))]


def last_start_ms(rows):
    return max((start for start, *_ in rows), default=-math.inf)


def a_row_is_on_time_or_late(history):
    """From its commit on it is in just one of the tables, until all its windows have closed. None is late without cause."""
    timeline = Timeline(history)
    late, on_time = set(), {}
    for reading, parts, committed in timeline.replay():
        for event in committed:
            if event.id not in timeline.late:
                on_time[event.id] = event
                continue
            late.add(event.id)
            if event.at_ms >= timeline.highest_watermark_ms(event.time - 1):
                yield reading, f"{event} is late, though within the delay of all before it"
        live, listed = ([id for id, *_ in parts[part]] for part in (LIVE, LATE))
        if len(listed) != len(late) or {*listed} != late:
            yield reading, f"the late rows have repeats, or differ in {sorted(late ^ {*listed})[:6]}"
        if len({*live}) < len(live) or not on_time.keys() >= {*live}:
            yield reading, f"the events have repeats, or these that were not on time: {sorted({*live} - on_time.keys())[:6]}"
        open_from_ms = min(last_start_ms(parts[part]) for part in SIZES_MS) + SLIDE_MS
        if lost := [on_time[id] for id in on_time.keys() - {*live} if on_time[id].at_ms >= open_from_ms]:
            yield reading, f"{lost[:3]} are in neither table, and not all their windows have closed"


def closed_windows_equal_recomputation(history):
    """A view has every window up to its last, each over all rows that were on time, and none that the watermark can't have passed."""
    timeline = Timeline(history)
    sums = {part: collections.defaultdict(lambda: (0, 0)) for part in SIZES_MS}
    for reading, parts, committed in timeline.replay():
        for part, size_ms in SIZES_MS.items():
            for event in committed:
                for start in starts_of(event, part) if event.id not in timeline.late else ():
                    n, total = sums[part][start, event.depot]
                    sums[part][start, event.depot] = n + 1, total + event.id
            last_ms, got = last_start_ms(parts[part]), sorted(row[:-1] for row in parts[part])
            if got != (due := sorted((*key, *value) for key, value in sums[part].items() if key[0] <= last_ms)):
                yield reading, f"it has repeats, or has {sorted({*got} - {*due})[:3]} for {sorted({*due} - {*got})[:3]}"
            if last_ms + size_ms > timeline.highest_watermark_ms(reading["time"]):
                yield reading, f"no event had let the window of {last_ms} close"


def closed_windows_never_change(history):
    """A restored cluster goes on to close windows by itself, so its answers are left out."""
    earlier = set()
    for reading, rows in history.readings(MEANING):
        if reading["client"] != "restored":
            closed = {row for row in rows if row[0] in SIZES_MS}
            if gone := earlier - closed:
                yield reading, f"an earlier time had {sorted(gone)[:3]}"
            earlier = closed


def a_window_reads_other_tables_as_it_closes(history):
    """It reads them at a time at which the watermark can have passed it, and before its rows come."""
    timeline, times, seen = Timeline(history), history.batch_times(), set()
    for reading, parts, _ in timeline.replay():
        for start_ms, batch in {(start_ms, batch or 0) for start_ms, *_, batch in parts[TUMBLED]} - seen:
            if reading["client"] == "restored":
                continue
            seen.add((start_ms, batch))
            came, went = times.get(("accounts", batch), 0), times.get(("accounts", batch + 1), math.inf)
            if came > reading["time"] or timeline.highest_watermark_ms(went - 1) < start_ms + SLIDE_MS:
                yield reading, f"the window of {start_ms} read the accounts as they were from {came} until {went}"


CHECKS = [
    a_row_is_on_time_or_late,
    closed_windows_equal_recomputation,
    closed_windows_never_change,
    a_window_reads_other_tables_as_it_closes,
]
