"""What a batch is told if its number was used before its table was altered."""

import pyarrow as pa
import pytest
from harness import Producer, expect_status


def send_twice(node, change, again):
    node.sql("CREATE TABLE t (id INT)")
    with Producer(node, "t") as first:
        first.write(1, {"id": [1]})
    node.sql(f"ALTER TABLE t {change}")
    with Producer(node, "t", first.name) as producer:
        return producer.write(1, again)


@pytest.mark.parametrize(("column", "value"), [("TEXT", "wet"), ("TEXT DEFAULT 'dry'", "wet"), ("TEXT DEFAULT 'dry'", None)])
def test_a_batch_with_a_value_for_a_new_column_is_no_duplicate(cluster, column, value):
    with expect_status("FAILED_PRECONDITION"):
        send_twice(cluster[0], f"ADD damage {column}", {"id": [1], "damage": pa.array([value], pa.string())})


@pytest.mark.parametrize(("column", "value"), [("TEXT", None), ("TEXT DEFAULT 'dry'", "dry")])
def test_a_batch_that_spells_out_a_new_columns_default_is_a_duplicate(cluster, column, value):
    again = {"id": [1.0], "damage": pa.array([value], pa.string())}
    assert send_twice(cluster[0], f"ADD damage {column}", again)["duplicate"]


def test_a_batch_that_may_have_taken_effect_in_another_form_is_not_told_that_it_has_not(cluster):
    with expect_status("ALREADY_EXISTS", "has taken effect"):
        send_twice(cluster[0], "ALTER id TYPE TEXT", {"id": ["1"]})
    assert cluster[0].sql("TABLE t") == [("1",)]
