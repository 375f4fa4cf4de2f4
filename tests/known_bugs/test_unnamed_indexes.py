"""An open bug in dumps."""

from harness import deltrie
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_unique_index_with_no_name_can_be_dumped(cluster, db, tmp_path):
    db.execute("SET unenforced_constraints = accept; CREATE TABLE u (a INT); CREATE UNIQUE INDEX ON u (a)")
    done = deltrie("dump", tmp_path / "dump", "--at", cluster[0].address)
    if "u_a_idx can't be restored as it is" in done.stderr:
        raise KnownIssue(done.stderr)
    assert done.returncode == 0, done.stderr
