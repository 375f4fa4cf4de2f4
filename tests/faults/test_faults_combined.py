"""The clients that only the combined audit has, for a short while. Each way of doctoring their record must be caught.

`combined_audit.py` runs them under faults. Here nothing is broken, and no promise of time is checked.
"""

import threading

import audit
import pytest
from audit import event_time, migrations, parcels
from audit.history import History
from harness import eventually
from harness.combined import Combination
from harness.combined_forgeries import FORGERIES
from harness.upstream import Upstream

pytestmark = pytest.mark.slow

CHECKS = {check.__name__: check for check in audit.checker.CHECKS}


def has_all_to_forge(events):
    """Late rows, two closed windows, a replaced function and every kind of migration."""
    history = History(events)
    heard = [row for each in history.of("changes") if each["meaning"] == event_time.MEANING for row in each["rows"]]
    windows = {row[1] for row in heard if row[0] == event_time.TUMBLED}
    migrated = {each["migration"] for each in history.of("upstream") if each.get("migration")}
    has_late_rows = any(row[0] == event_time.LATE for row in heard)
    return has_late_rows and len(windows) > 2 and history.of("replaced") and migrated == migrations.MIGRATIONS.keys()


def test_recursion_windows_and_migrations_are_right_together_and_every_forgery_is_caught(start_cluster, subtests):
    cluster = start_cluster(workers=1)
    path = cluster.dir / "record.jsonl"
    with Upstream() as upstream, audit.Recorder(path, [node.address for node in cluster.nodes]) as recorder:
        recorder.define(parcels.DEFINITIONS[:2])
        combination = Combination(recorder, upstream, threading.Lock(), orders=1_000, steps_between_migrations=4)
        eventually(lambda: not recorder.own.stopping.wait(1) and has_all_to_forge(audit.load(path)), 150, "all to forge")
        assert recorder.stop_load()
        combination.settle()
        recorder.finish()
    history = History(audit.load(path))
    for check in {*FORGERIES.values()}:
        assert not list(CHECKS[check](history))
    for forge, check in FORGERIES.items():
        with subtests.test(forge.__name__):
            forge(events := audit.load(path))
            assert any(CHECKS[check](History(events)))
