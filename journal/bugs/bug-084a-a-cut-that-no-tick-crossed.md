# A cut that no tick crossed was never handled

**Showed as:** Among 20 nodes, two that share no link of the ticks lost each other. Both said that they were ready, and
refused every scan and subscription for good.

**Cause:** Only the ticks' links were reported when they broke.

**Fix:** A read reports the link to an owner that it has been unable to dial for 5 s. As with any link, the first report
starts a generation, and a second leaves one end out until it reaches the other.

**Test:** `tests/operations/test_membership.py`, `test_reads_go_on_after_a_cut_between_two_nodes_that_share_no_link_of_the_ticks`. Neither end
may be the coordinator, which would notice the cut by itself.

**Cost:** Reads at those two nodes are still refused until then. The fix also let
[an outage of DNS stop writes](bug-new-an-outage-of-dns-stopped-writes.md), which is mended.
