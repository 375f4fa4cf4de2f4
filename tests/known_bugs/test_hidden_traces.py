"""The known issue of PostgreSQL sources: the catalog's dead rows can be counted, but not told apart."""

from harness.following import Following
from harness.known import KnownIssue, certain_known_issue
from harness.upstream import Upstream
from test_postgres_source_traces import (
    between_two_looks,
    create_beside_an_older_dead_row,
    first_row_after_a_brief_attachment,
)


@certain_known_issue
def test_an_older_dead_row_that_goes_between_two_looks_hides_no_new_one(start_cluster):
    with Upstream() as upstream:
        source = Following(start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0], upstream)
        first = first_row_after_a_brief_attachment(source, create_beside_an_older_dead_row(source, between_two_looks))
    if first == ("attached", None):
        raise KnownIssue
    assert first in [("attached", 1), ("detached", None)]
