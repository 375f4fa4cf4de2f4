"""What a granted view still tells, and a retraction that still misses its row."""

import contextlib
import datetime

import psycopg
import pyarrow as pa
import pytest
from harness import Producer
from harness.known import KnownIssue, certain_known_issue

pytestmark = certain_known_issue


def test_a_serializable_commit_does_not_fail_for_a_row_that_a_view_hides(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("""CREATE TABLE pay (id INT PRIMARY KEY, team INT, cents INT); CREATE TABLE open (team INT PRIMARY KEY);
        CREATE TABLE own (n INT); INSERT INTO open VALUES (1); INSERT INTO pay VALUES (1, 1, 100)""")
    node.sql("CREATE VIEW shown AS SELECT pay.* FROM pay JOIN open USING (team); CREATE USER ann PASSWORD 'x'")
    node.sql("GRANT SELECT ON shown TO ann; GRANT INSERT ON own TO ann")
    commits = []
    with contextlib.closing(node.connect(user="ann", password="x")) as ann:
        for id, guess in enumerate([776, 777], 2):
            ann.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM shown WHERE cents = {guess}; INSERT INTO own VALUES (1)")
            node.sql(f"INSERT INTO pay VALUES ({id}, 2, 777)")
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                ann.execute("COMMIT")
                commits.append(guess)
    if commits == [776]:
        raise KnownIssue("only the right guess failed")


def test_a_retraction_cancels_its_row_or_is_refused_after_its_column_is_replaced_by_another(cluster, db):
    db.execute("CREATE TABLE t (id INT, weight INT)")
    with Producer(cluster[0], "t") as producer, contextlib.suppress(pa.ArrowException):
        producer.write(1, {"id": [1], "weight": [5], "_diff": [1]})
        for change in "ADD grams INT DEFAULT 5000", "DROP weight", "RENAME grams TO weight":
            db.execute(f"ALTER TABLE t {change}")
        producer.write(2, {"id": [1], "weight": [5], "_diff": [-1]})
        if db.execute("TABLE t").fetchall():
            raise KnownIssue("the retraction was taken, and missed its row")


@pytest.mark.parametrize(
    ("old", "value", "new"), [("date", datetime.date(2020, 1, 1), "timestamptz"), ("uuid", "A0EEBC99" + "0" * 24, "text")]
)
def test_a_retraction_cancels_its_row_or_is_refused_after_a_cast_that_changes_its_meaning(start_cluster, old, value, new):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(f"CREATE TABLE t (id INT, w {old})")
    with Producer(node, "t") as producer:
        producer.write(1, {"id": [1], "w": [value], "_diff": [1]})
        node.sql(f"SET LOCAL TIME ZONE 'Asia/Tokyo'; ALTER TABLE t ALTER w TYPE {new}")
        try:
            producer.write(2, {"id": [1], "w": [value], "_diff": [-1]})
        except pa.ArrowException:
            return
    if [id for id, _ in node.sql("TABLE t")] == [1]:
        raise KnownIssue("the retraction was acknowledged, and its row is still there")
