"""A known issue in which a read is refused during an upgrade. No answer is wrong."""

import json

from harness import BINARY, eventually
from harness.known import KnownIssue, known_issue
from pyarrow import flight
from test_hot_keys import hot_keys

pytestmark = known_issue

# One owner has its row at once. The others compile a pattern for each of their rows, and find none.
SLOW_READ = "SELECT id FROM depots WHERE depot = 1 OR depot::text ~ (id || '[a-z]{900}')"


def test_a_read_that_has_begun_to_answer_outlasts_the_drain_of_the_last_old_node(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, workers=1)
    node, old = cluster[0], cluster[2]
    old.binary = tmp_path / "like_build"
    old.binary.write_bytes(BINARY.read_bytes() + b"\0")
    old.binary.chmod(0o755)
    old.restart()
    cluster.wait_settled()
    old.binary.unlink()
    node.sql("""CREATE TABLE parcels (id INT, depot INT) WITH (key = 'id');
        CREATE MATERIALIZED VIEW depots WITH (key = 'depot') AS SELECT depot, id FROM parcels""")
    node.sql("INSERT INTO parcels SELECT g, CASE g WHEN 0 THEN 1 ELSE 7 END FROM generate_series(0, 90000) g")
    eventually(lambda: hot_keys(cluster, "depots") == 1)

    with node.flight() as client:
        answer = client.do_get(flight.Ticket(json.dumps({"sql": SLOW_READ})))
        assert answer.read_chunk().data["id"].to_pylist() == [0]
        # Two workers cut the hot key into fewer pieces than three did.
        assert cluster.drain(old, at=node).wait() == 0
        try:
            assert answer.read_all().num_rows == 0
        except flight.FlightUnavailableError as error:
            if "was built again while it was being read" in str(error):
                raise KnownIssue from error
            raise
