"""A batch that is sent again is a duplicate, whatever has been altered meanwhile."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from harness import Producer

ALTERATIONS = {
    "drop": ["DROP COLUMN left_out"],
    "default": ["ALTER COLUMN left_out SET DEFAULT 8"],
    "type": ["ALTER COLUMN n TYPE BIGINT"],
    "drop a sent column": ["DROP COLUMN n"],
    "rename": ["RENAME COLUMN n TO m"],
    "add": [f"ADD COLUMN c{number} INTEGER" for number in range(17)],
}


@pytest.mark.parametrize("alteration", ALTERATIONS)
def test_a_batch_that_is_sent_again_after_an_alter_is_a_duplicate(cluster, alteration):
    node = cluster[0]
    node.sql("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, left_out INTEGER DEFAULT 7)")
    batch = dict.fromkeys(["id", "n"], pa.array([1], pa.int32()))
    with Producer(node, "t") as producer:
        first = producer.write(1, batch)
    for action in ALTERATIONS[alteration]:
        node.sql(f"ALTER TABLE t {action}")
    with Producer(node, "t", producer.name) as again:
        assert again.write(1, batch) == first | {"duplicate": True}
        with pytest.raises(pa.ArrowException, match="other content"):
            again.write(1, dict.fromkeys(["id", "n"], pa.array([2], pa.int32())))


def test_it_may_also_come_in_another_encoding(cluster):
    node, rows = cluster[0], 10_000
    texts = pa.array([None if n % 7 == 0 else f"text {n // 3}" * (n % 4) for n in range(rows)])
    numbers = pa.array([None if n % 5 == 0 else n for n in range(rows)], pa.int16())
    lists = [None if n % 3 == 0 else [str(n), None][: n % 4] for n in range(rows)]
    seconds = numbers.cast(pa.int64()).cast(pa.timestamp("s", "UTC"))
    columns = {
        "name TEXT": [texts, texts.cast(pa.large_string()), texts.cast(pa.string_view()), texts.dictionary_encode()],
        "n INTEGER": [numbers, numbers.cast(pa.uint64()), pc.run_end_encode(numbers)],
        "x FLOAT8": [numbers.cast(pa.float32()), numbers.cast(pa.float64())],
        "price DECIMAL(9, 2)": [numbers.cast(pa.decimal128(9, 2)), numbers.cast(pa.decimal256(40, 2))],
        "at TIMESTAMPTZ": [seconds, seconds.cast(pa.timestamp("ns", "Asia/Tokyo"))],
        "tags TEXT[]": [pa.array(lists), pa.array(lists, pa.large_list(pa.large_string()))],
        "nothing INTEGER": [pa.nulls(rows), pa.nulls(rows, pa.int32())],
    }

    def encoded(choice):
        return {column.split()[0]: forms[choice % len(forms)] for column, forms in columns.items()}

    node.sql(f"CREATE TABLE t ({', '.join(columns)}, left_out INTEGER DEFAULT 7) WITH (key = 'name')")
    with Producer(node, "t") as producer:
        first = producer.write(1, encoded(0))
    for action in ["ALTER COLUMN left_out SET DEFAULT 8", "DROP COLUMN n"]:
        node.sql(f"ALTER TABLE t {action}")
    for batch in [encoded(1), dict(reversed(encoded(2).items())), encoded(3) | {"_diff": [1] * rows}]:
        with Producer(node, "t", producer.name) as again:
            assert again.write(1, batch) == first | {"duplicate": True}
    for other in [{"name": texts[::-1]}, {"tags": pa.array(lists[::-1])}, {"_diff": [-1] * rows}]:
        with Producer(node, "t", producer.name) as again, pytest.raises(pa.ArrowException, match="other content"):
            again.write(1, encoded(0) | other)
    assert node.sql("SELECT count(*) FROM t") == [(rows,)]
