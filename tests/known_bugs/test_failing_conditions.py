"""A granted view's own condition meets the rows that it hides."""

import contextlib

import psycopg
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_whether_a_views_condition_fails_does_not_tell_a_hidden_rows_value(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE pay (cents INT, hours INT); INSERT INTO pay VALUES (100, 1), (777, 0)")
    node.sql("CREATE VIEW shown AS SELECT * FROM pay WHERE cents / hours < 500; CREATE USER ann PASSWORD 'x'")
    node.sql("GRANT SELECT ON shown TO ann")
    answered = []
    with contextlib.closing(node.connect(user="ann", password="x")) as ann:
        for guess in 776, 777:
            with contextlib.suppress(psycopg.errors.DivisionByZero):
                ann.execute(f"SELECT * FROM shown WHERE cents = {guess}")
                answered.append(guess)
    if answered == [776]:
        raise KnownIssue("only the right guess failed")
