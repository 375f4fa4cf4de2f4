"""A client that alters tables and replaces a view while others use them, and the checks that views switch at one time."""

import bisect

from . import parcels
from .history import began
from .writers import Administrator

BOTH = "(SELECT depot, weight + {0} AS weight FROM parcels UNION ALL SELECT depot, weight + {0} FROM scans) AS each"
QUERY = "SELECT {version} AS version, depot, count(*) AS n, sum(weight) AS total FROM {rows} GROUP BY depot"
# Each row says which version of the view it is from. The checker fills that in.
MEANING = QUERY.format(version="{version}", rows=BOTH.format("{version}"))
# In the build that rehearses the next version, `initcap` gives only capitals. The second table is also being altered.
CAPITALS = {"entries": "account", "scans": "depot"}
BY_VERSION = "SELECT {} AS version, {key}, count(*) AS n FROM {table} WHERE {key} IS NOT NULL GROUP BY 1, 2"
UPGRADED = {
    f"SELECT * FROM capital_{table}": BY_VERSION.format("{version} + 0", table=table, key=key)
    for table, key in CAPITALS.items()
}
QUESTIONS = {"SELECT * FROM replaced": MEANING} | UPGRADED


def definitions():
    yield from steps(0)
    for table, key in CAPITALS.items():
        version = f"(initcap('ab' || {key}::text) LIKE 'AB%')::int"
        yield f"CREATE MATERIALIZED VIEW capital_{table} AS {BY_VERSION.format(version, table=table, key=key)}"


def steps(version):
    """Each version of the view reads a new column, which the producers know nothing of."""
    column = f"added_{version}"
    for table in parcels.TABLES:
        yield f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS {column} INTEGER NOT NULL DEFAULT {version}"
    yield "CREATE OR REPLACE MATERIALIZED VIEW replaced AS " + QUERY.format(version=version, rows=BOTH.format(column))


class Alterer(Administrator):
    pause_s = 5
    version = 0

    def step(self):
        self.version += 1
        self.record.add("replacing", self.name, meaning=MEANING, version=self.version)
        if all(map(self.change_tables, steps(self.version))):
            self.record.add("replaced", self.name, meaning=MEANING, version=self.version, outcome="committed")
            for table in parcels.TABLES:
                self.change_tables(f"ALTER TABLE {table} DROP COLUMN IF EXISTS added_{self.version - 1}")


def switches_at_one_time(readings):
    """No time has two versions, or an older one than an earlier time."""
    last_time = last_version = 0
    for event, rows in readings:
        for version in sorted({row[0] for row in rows}):
            if version < last_version or (event["time"] == last_time and version != last_version):
                yield event, f"it has version {version}, and {last_time} had {last_version}"
            last_time = event["time"]
            last_version = version


def replaced_at_one_time(history, meaning):
    sent = [event["end"] for event in history.of("replacing") if event["meaning"] == meaning]
    confirmed = [event["end"] for event in history.of("replaced") if event["meaning"] == meaning]
    yield from switches_at_one_time(history.readings(meaning))
    for event, rows in history.readings(meaning):
        for version in {row[0] for row in rows}:
            if version > bisect.bisect_left(sent, event["end"]):
                yield event, f"nobody had asked for version {version}"
            if history.is_of_the_present(event) and version < bisect.bisect_left(confirmed, began(event)):
                yield event, f"version {version} had been replaced"


def a_view_is_replaced_at_one_time(history):
    """That is after it was asked for, and before it was confirmed."""
    return replaced_at_one_time(history, MEANING)


def an_upgrade_changes_a_view_at_one_time(history):
    """A restored cluster computes its views by its own version, so its answers are left out."""
    for meaning in UPGRADED.values():
        yield from switches_at_one_time(each for each in history.readings(meaning) if "as_of" not in each[0])


CHECKS = [a_view_is_replaced_at_one_time, an_upgrade_changes_a_view_at_one_time]
