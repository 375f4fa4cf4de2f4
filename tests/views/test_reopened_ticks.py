"""A view that keeps its table's key is computed with no exchange. That may not hide an error from its subscribers."""

from harness import Producer, Subscriber, expect_status

# Enough that the key's owner is still at work when the other workers are done.
ROWS_OF_ONE_KEY = 10_000


def test_no_subscriber_is_shown_the_time_at_which_a_row_fails_on_one_worker(cluster, db):
    db.execute("CREATE TABLE t (k BIGINT NOT NULL, a BIGINT NOT NULL) WITH (key = 'k')")
    db.execute("CREATE MATERIALIZED VIEW shares AS SELECT k, a, 1000000 / a AS share FROM t")
    for key in range(6):
        with (
            Producer(cluster[0], "t") as producer,
            Subscriber(cluster[1], "SELECT * FROM shares") as of_all,
            Subscriber(cluster[2], "SELECT * FROM shares WHERE k = -1") as of_another_key,
        ):
            of_all.next()
            of_another_key.next()
            failed_at = producer.write(1, {"k": [key] * ROWS_OF_ONE_KEY, "a": range(ROWS_OF_ONE_KEY)})["time"]
            for subscriber in (of_all, of_another_key):
                with expect_status("INVALID_ARGUMENT", "division by zero"):
                    subscriber.through(failed_at)
        db.execute("DELETE FROM t")
