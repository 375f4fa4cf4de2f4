"""Names that a producer or a subscriber loses when it connects again."""

import deltrie
import pytest
from harness.known import KnownIssue, certain_known_issue

with_and_without_restart = pytest.mark.parametrize("restarts", [pytest.param(True, marks=certain_known_issue), False])


@pytest.fixture
def alone(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])


def save(producer, **row):
    producer.send([row])
    producer.flush()


@with_and_without_restart
def test_a_producer_does_not_go_back_to_a_table_that_it_has_left(alone, restarts):
    """Wrong answer: after a swap and a later rename, a producer that connects again writes to the retired table.

    Cause: the clients set `names_at` once. `Target::find` falls back on the table that had the name then, though the
    producer has moved to another since.
    """
    node = alone[0]
    node.sql("CREATE TABLE t (id INT); CREATE TABLE new (id INT)")
    with deltrie.connect(node.address).producer("t", name="p") as producer:
        save(producer, id=1)
        node.sql("ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t")
        save(producer, id=2)
        node.sql("ALTER TABLE t RENAME TO live")
        save(producer, id=3)
        if restarts:
            alone.restart_all()
        save(producer, id=4)
    if (4,) in node.sql("TABLE old"):
        raise KnownIssue("an acknowledged row is in the retired table")
    assert node.sql("SELECT id FROM live ORDER BY 1") == [(2,), (3,), (4,)]


@with_and_without_restart
def test_a_producers_names_stay_with_the_columns_of_the_table_that_it_has_moved_to(alone, restarts):
    """Wrong answer: after a swap of tables and then one of columns, a restart sends values to the other column.

    Cause: `names_at` is of the first table, so each new stream takes the second's names as they are now.
    """
    node = alone[0]
    node.sql("CREATE TABLE t (price INT); CREATE TABLE new (price INT DEFAULT 0, cents INT DEFAULT 0)")
    with deltrie.connect(node.address).producer("t", name="p") as producer:
        save(producer, price=1)
        node.sql("ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t")
        save(producer, price=2)
        node.sql("ALTER TABLE t RENAME price TO dollars; ALTER TABLE t RENAME cents TO price")
        save(producer, price=3)
        if restarts:
            alone.restart_all()
        save(producer, price=4)
    rows = node.sql("SELECT dollars, price FROM t ORDER BY dollars + price")
    if rows == [(2, 0), (3, 0), (0, 4)]:
        raise KnownIssue("the restart has moved the producer to another column")
    assert rows == [(2, 0), (3, 0), (4, 0)]


@pytest.mark.parametrize("column", [pytest.param("public.t.id", marks=certain_known_issue), "t.id"])
def test_a_subscriber_resumes_after_its_table_has_moved_to_another_schema(alone, column):
    """Broken promise: a query with `schema.table.column` can't be resumed after `SET SCHEMA`, nor read `AS OF` before.

    Cause: `first_in_schema` goes by the relation's present schema, also in a catalog with the names of an earlier time.
    """
    node = alone[0]
    node.sql("CREATE SCHEMA s; CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    changes = deltrie.connect(node.address).subscribe(f"SELECT {column} FROM public.t")
    next(changes)
    node.sql("ALTER TABLE t SET SCHEMA s")
    alone.restart_all()
    node.sql("INSERT INTO s.t VALUES (1)")
    try:
        assert next(changes).rows.to_pylist() == [{"id": 1, "_diff": 1}]
    except deltrie.Error as error:
        if 'relation "public.t" does not exist' in str(error):
            raise KnownIssue from error
        raise
    finally:
        changes.close()
