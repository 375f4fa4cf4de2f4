"""A read still ends with a node that has sent it many rows from which no other could go on."""

from harness.known import KnownIssue, known_issue
from pyarrow import flight
from test_interrupted_reads import FILLER, ROWS, TABLE, HalfRead


@known_issue
def test_a_large_lookup_of_many_keys_outlasts_a_node_that_stops_in_the_middle_of_its_part(start_cluster):
    cluster = start_cluster().wait_settled()
    node = cluster[0]
    node.sql(TABLE)
    node.sql(f"INSERT INTO t SELECT id, id % 100, {FILLER} FROM generate_series(0, {ROWS - 1}) AS id")
    answer = HalfRead(node, sql=f"SELECT * FROM t WHERE depot IN {tuple(range(100))}")
    # The first rows may all be another owner's.
    while len(answer.ids) < ROWS // 2:
        answer.read()
    cluster[2].kill()
    try:
        ids = answer.finish()
    except flight.FlightUnavailableError as error:
        assert f"the link to {cluster[2].address} broke" in str(error) and set(answer.ids.values()) == {1}
        raise KnownIssue from error
    assert ids == dict.fromkeys(range(ROWS), 1)
