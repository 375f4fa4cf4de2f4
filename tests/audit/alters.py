"""A client that alters tables and replaces a view while others use them, and the check that each switch is at one time."""

import bisect

from . import parcels
from .history import began
from .writers import Administrator

BOTH = "(SELECT depot, weight + {0} AS weight FROM parcels UNION ALL SELECT depot, weight + {0} FROM scans) AS each"
QUERY = "SELECT {version} AS version, depot, count(*) AS n, sum(weight) AS total FROM {rows} GROUP BY depot"
# Each row says which version of the view it is from. The checker fills that in.
MEANING = QUERY.format(version="{version}", rows=BOTH.format("{version}"))
QUESTIONS = {"SELECT * FROM replaced": MEANING}


def steps(version):
    """Each version of the view reads a new column, which the producers know nothing of."""
    default = min(version, 15)
    column = f"added_{default}"
    for table in parcels.TABLES:
        yield f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column} INTEGER NOT NULL DEFAULT {default}"
    column += f" + {version - default}"
    yield "CREATE OR REPLACE MATERIALIZED VIEW replaced AS " + QUERY.format(version=version, rows=BOTH.format(column))


class Alterer(Administrator):
    pause_s = 5
    version = 0

    def step(self):
        self.version += 1
        self.record.add("replacing", self.name, version=self.version)
        if all(map(self.change_tables, steps(self.version))):
            self.record.add("replaced", self.name, version=self.version, outcome="committed")


def a_view_is_replaced_at_one_time(history):
    """No time has two versions, or an older one than an earlier time. A version is read from when it is confirmed."""
    sent = [event["end"] for event in history.of("replacing")]
    confirmed = [event["end"] for event in history.of("replaced")]
    last_time = last_version = 0
    for event, rows in history.readings(MEANING):
        for version in sorted({row[0] for row in rows}):
            if version < last_version or (event["time"] == last_time and version != last_version):
                yield event, f"it has version {version}, and {last_time} had {last_version}"
            if version > bisect.bisect_left(sent, event["end"]):
                yield event, f"nobody had asked for version {version}"
            if history.is_of_the_present(event) and version < bisect.bisect_left(confirmed, began(event)):
                yield event, f"version {version} had been replaced"
            last_time = event["time"]
            last_version = version


CHECKS = [a_view_is_replaced_at_one_time]
