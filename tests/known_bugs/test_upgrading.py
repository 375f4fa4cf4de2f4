"""A build is trusted to compute as its cluster's version says."""

from harness import builds
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_build_that_spells_a_day_otherwise_is_not_let_in(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster[2].binary = builds.patched(tmp_path / "other", (b"Wednesday", b"Wodensday"))
    cluster[2].restart()
    cluster.wait_ready()
    answers = {node.sql("SELECT to_char(DATE '2024-03-06', 'Day')")[0][0] for node in cluster.nodes}
    if answers == {"Wednesday", "Wodensday"}:
        raise KnownIssue("two nodes of one cluster give different results")
    assert answers == {"Wednesday"}
