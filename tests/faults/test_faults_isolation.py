"""Transactions stay isolated, and names are safe to use again, while nodes fail under the audit's load."""

import audit
import pytest
from audit import isolation
from harness import eventually

pytestmark = pytest.mark.slow

ROWS_PER_S = 1_000
# Enough that some of them overlap, and that each of the added clients has been served.
COMMITS = 20


def until_commits(run):
    def enough():
        with open(run.path) as record:
            return sum('"counted"' in line and '"committed"' in line for line in record) >= COMMITS

    eventually(enough, 120, "enough commits")


def test_isolation_and_dropped_names_outlive_the_leader_and_a_cold_start(audited):
    with audited(workers=1) as run:
        run.recorder.add_clients_for_long_runs(ROWS_PER_S)
        for victims in ([run.leader()], run.cluster.nodes):
            run.serve(3)
            run.do("kill", *victims)
            run.do("start", *victims)
            run.repaired()
        until_commits(run)


def test_the_checker_objects_if_the_same_transactions_are_not_isolated(audited, monkeypatch):
    monkeypatch.setattr(isolation.TicketTaker, "levels", ["READ COMMITTED"])
    monkeypatch.setattr(isolation.TicketTaker, "pause_s", 0)
    with pytest.raises(AssertionError, match=audit.safety.serializable_transactions_see_all_before_them.__name__):
        with audited(workers=1) as run:
            run.recorder.add_clients_for_long_runs(ROWS_PER_S)
            until_commits(run)


def test_the_checker_objects_if_transfers_lose_updates(audited, monkeypatch):
    execute = isolation.Transferrer.execute

    def late_with_updates(self, connection, statement):
        self.stopping.wait(0.3 if statement.startswith("UPDATE") else 0)
        return execute(self, connection, statement)

    monkeypatch.setattr(isolation.Transferrer, "levels", ["READ COMMITTED"])
    monkeypatch.setattr(isolation.Transferrer, "pause_s", 0)
    monkeypatch.setattr(isolation.Transferrer, "execute", late_with_updates)
    with pytest.raises(AssertionError, match=audit.safety.answers_equal_recomputation.__name__):
        with audited(workers=1) as run:
            run.recorder.add_clients_for_long_runs(ROWS_PER_S)
            until_commits(run)
