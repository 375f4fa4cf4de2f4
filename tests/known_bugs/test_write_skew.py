"""Open bugs of transactions."""

import contextlib

from harness.interleaving import Sent
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_two_deletes_are_serializable_though_each_user_may_only_read_the_others_table(start_cluster):
    """See journal/bugs/bug-new-a-reader-kept-writers-out.md."""
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    for name in "ab":
        node.sql(f"CREATE TABLE {name} AS SELECT 1 AS id; CREATE USER {name} PASSWORD 'secret'")
    node.sql(";".join(f"GRANT SELECT ON a, b TO {name}; GRANT DELETE ON {name} TO {name}" for name in "ab"))
    with contextlib.ExitStack() as stack:
        a, b = (stack.enter_context(contextlib.closing(node.connect(user=name, password="secret"))) for name in "ab")
        a.execute("BEGIN; DELETE FROM a WHERE id IN (SELECT id FROM b)")
        second = Sent(b, "DELETE FROM b WHERE id IN (SELECT id FROM a)")
        second.ends_within(15)
        Sent(a, "COMMIT").answer()
        second.answer()
    if not node.sql("SELECT id FROM a UNION SELECT id FROM b"):
        raise KnownIssue
