"""A reader of a granted view can still learn the values of a row that it hides."""

import contextlib

import psycopg
from harness.known import known_error, known_issue


@known_issue
def test_a_serializable_commit_does_not_fail_for_a_hidden_row_that_its_guess_fits(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("""CREATE TABLE pay (id INT PRIMARY KEY, team INT, cents INT); CREATE TABLE open (team INT PRIMARY KEY);
        CREATE TABLE notes (n INT); INSERT INTO open VALUES (1);
        CREATE VIEW shown AS SELECT pay.* FROM pay JOIN open USING (team);
        CREATE USER ann PASSWORD 'x'; GRANT SELECT ON shown TO ann; GRANT INSERT ON notes TO ann""")

    def commit_beside_a_hidden_777(id, guess):
        with node.connect(user="ann", password="x") as ann:
            ann.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            assert not ann.execute(f"SELECT id FROM shown WHERE cents = {guess}").fetchall()
            node.sql(f"INSERT INTO pay VALUES ({id}, 2, 777)")
            ann.execute("INSERT INTO notes VALUES (1); COMMIT")

    # If a wrong guess fails too, the failure tells nothing.
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        commit_beside_a_hidden_777(1, guess=776)
        with known_error(psycopg.errors.SerializationFailure):
            commit_beside_a_hidden_777(2, guess=777)
