# A link never checked who answered

**Showed as:** When a stale name led one of the coordinator's links to its partner, the partner voted twice, both sides
of a partition acknowledged writes, and 22 of 42 were lost (60a). A node that reached itself under another's name
elected itself, and the cluster never served again (60b).

**Cause:** A dialler checked the peer's version, cluster and certificate, but not its name.

**Fix:** The link is refused unless the greeting has the name that was dialled. A seed that is given by another name is
learned from that refusal, and dialled again under its own. One seed never stands in for another.

**Test:** `crates/exchange/tests/requests.rs`, `a_link_that_ends_at_a_node_of_another_name_carries_nothing`.
`tests/operations/test_membership.py`, `test_a_seed_may_be_given_by_another_name_than_its_own` guards what must still work.

**Cost:** A new cluster whose `--seeds` name one node in two ways waits for the second name.
