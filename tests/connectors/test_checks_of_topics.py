"""A CHECK of a Kafka source says why a row that differs from its topic may be right all the same."""

# ruff: noqa: F811
import pytest
from harness import eventually
from harness.checks import check, differences
from harness.commands import run
from harness.kafka_messages import node  # noqa: F401

COMPACTED = {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0.01"}


def caught_up(node, position):
    eventually(lambda: node.sql("SELECT position FROM system.sources") == [(position,)])


def remarks(node):
    return check(node, "SOURCE s")[2]


def compact(topic, offset):
    def is_gone():
        topic.send(("9", {"id": 9}))
        return all(message.offset() != offset for message in topic.messages())

    eventually(is_gone, what="compaction")


@pytest.mark.parametrize(
    ("actions", "why"),
    [
        (["ALTER kg TYPE BIGINT USING kg * 1000", "RENAME kg TO grams"], 'column "grams"'),
        (["RENAME kg TO net", "ADD kg INT"], 'column "net"'),
        (["DROP CONSTRAINT s_pkey"], "an earlier primary key"),
    ],
)
def test_what_an_alter_has_made_of_the_rows_is_named(node, broker, actions, why):
    topic = broker.topic()
    topic.send({"id": 1, "kg": 1}, {"id": 1, "kg": 2})
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, kg INT) FROM KAFKA ({topic.options})")
    caught_up(node, "0:2")
    for action in actions:
        node.sql(f"ALTER TABLE s {action}")
    assert why in remarks(node)


def test_times_that_a_sessions_zone_has_made_instants_are_named(node, broker):
    topic = broker.topic()
    topic.send({"at": "2020-01-01 09:00"})
    node.sql(f"CREATE SOURCE s (at TIMESTAMP) FROM KAFKA ({topic.options})")
    caught_up(node, "0:1")
    node.sql("SET LOCAL TIME ZONE 'Europe/Berlin'; ALTER TABLE s ALTER at TYPE TIMESTAMPTZ")
    assert 'column "at"' in remarks(node)


def test_a_cast_a_rename_and_a_rewritten_column_that_is_gone_raise_no_doubt(node, broker):
    topic = broker.topic()
    topic.send({"id": 1, "n": "5", "kg": 2, "late": 3})
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, n TEXT, kg INT) FROM KAFKA ({topic.options})")
    caught_up(node, "0:1")
    for action in ["ALTER n TYPE INT USING n::int, ALTER kg TYPE INT USING -kg", "RENAME n TO m", "RENAME m TO n"]:
        node.sql(f"ALTER TABLE s {action}")
    node.sql("ALTER TABLE s DROP kg, ADD late INT, ALTER id TYPE BIGINT")
    assert differences(node, "SOURCE s") == ([{"id": 1, "n": 5, "late": None}], [{"id": 1, "n": 5, "late": 3}])
    assert "ALTER" not in remarks(node)


def test_a_row_stays_whose_message_was_compacted_away_for_one_that_was_skipped(node, broker):
    topic = broker.topic(config=COMPACTED)
    topic.send(("1", {"n": 1}))
    options = f"{topic.options}, envelope = 'upsert', on_error = 'skip'"
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, n INT) FROM KAFKA ({options})")
    caught_up(node, "0:1")
    topic.send(("1", {"n": "junk"}))
    caught_up(node, "0:2")
    compact(topic, 0)
    assert "1 that can't be verified" in remarks(node)
    assert node.sql("SELECT n FROM s WHERE id = 1") == [(1,)]


def test_a_history_that_is_kept_by_offset_outlives_compaction(node, broker):
    topic = broker.topic(config=COMPACTED)
    topic.send(("1", {"n": 1}))
    options = f"{topic.options}, envelope = 'upsert', offset_column = 'place'"
    node.sql(f"CREATE SOURCE s (id INT, place BIGINT, n INT, PRIMARY KEY (id, place)) FROM KAFKA ({options})")
    caught_up(node, "0:1")
    topic.send(("1", {"n": 2}))
    caught_up(node, "0:2")
    compact(topic, 0)
    assert differences(node, "SOURCE s") == ([], [])
    assert node.sql("SELECT n FROM s WHERE id = 1 ORDER BY 1") == [(1,), (2,)]


def test_compaction_by_another_key_is_named(node, broker):
    topic = broker.topic(config=COMPACTED)
    topic.send(("a", {"id": 1, "n": 1}), ("9", {"id": 1, "n": 2}))
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, n INT) FROM KAFKA ({topic.options})")
    caught_up(node, "0:2")
    compact(topic, 1)
    eventually(lambda: node.sql("SELECT 1 FROM s WHERE id = 9"))
    assert "compacted by other keys" in remarks(node)


def test_a_key_of_two_partitions_that_only_the_topic_has_is_counted(node, broker):
    topic = broker.topic(2)
    for partition in range(2):
        topic.send({"id": 1, "n": 2**40}, partition=partition)
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, n INT) FROM KAFKA ({topic.options}, on_error = 'skip')")
    caught_up(node, "0:1, 1:1")
    node.sql("ALTER TABLE s ALTER n TYPE BIGINT")
    assert "1 that can't be verified" in check(node, "SOURCE s")[2]


def test_a_copy_of_the_cluster_knows_what_an_alter_has_rewritten(start_cluster, broker, tmp_path):
    first, topic = start_cluster(nodes=1, flags=["--copies", 1])[0], broker.topic()
    topic.send({"kg": 1}, {"kg": 2}, {"kg": 3})
    first.sql(f"CREATE SOURCE s (kg INT) FROM KAFKA ({topic.options}, start_offset = 1)")
    caught_up(first, "0:3")
    first.sql("ALTER TABLE s ALTER kg TYPE INT USING -kg")
    run("backup", tmp_path / "files", first)
    copy = start_cluster("copy", nodes=1, flags=["--copies", 1])[0]
    run("restore", tmp_path / "files", copy)
    assert differences(copy, "SOURCE s") == ([{"kg": -2}, {"kg": -3}], [{"kg": 2}, {"kg": 3}])
    assert 'column "kg"' in remarks(copy)
