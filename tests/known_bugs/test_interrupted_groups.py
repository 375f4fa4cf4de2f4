"""A query that has given rows ends with a node that has sent it many groups."""

import time

from harness.half_read import FILLER, ROWS, TABLE, HalfRead
from harness.known import KnownIssue, known_issue
from pyarrow import flight


@known_issue
def test_a_query_that_has_given_rows_outlasts_a_node_that_has_sent_it_many_groups(start_cluster):
    cluster = start_cluster().wait_settled()
    node = cluster[0]
    node.sql(TABLE)
    node.sql(f"INSERT INTO t SELECT id, id % 100, {FILLER} FROM generate_series(0, {ROWS - 1}) AS id")
    groups = "SELECT id FROM t GROUP BY id, filler HAVING count(*) = 1"
    answer = HalfRead(node, sql=" UNION ALL ".join(["SELECT -1 AS id", *[groups] * 4]))
    time.sleep(0.1)
    cluster[2].kill()
    try:
        ids = answer.finish()
    except flight.FlightUnavailableError as error:
        assert f"the link to {cluster[2].address} broke" in str(error)
        raise KnownIssue from error
    assert ids == dict.fromkeys(range(ROWS), 4) | {-1: 1}
