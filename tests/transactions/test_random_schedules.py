"""Whatever interleaved transactions commit, PostgreSQL's rules allow."""

import pytest
import random_schedules


@pytest.mark.parametrize("first", [0, 100])
def test_interleaved_writes_and_changes_of_schema_have_an_order_in_postgresql(start_cluster, postgres, first):
    node = start_cluster(**random_schedules.NODE)[0]
    totals = random_schedules.check_all(node, postgres, range(first, first + 100))
    assert totals["wrong"] == 0
    assert totals["committed"] > totals["transactions"] / 3, totals
