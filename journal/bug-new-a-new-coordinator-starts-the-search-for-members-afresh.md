# A new coordinator starts the search for members afresh

**Showed as:** In the coordinator's simulation, links among 4 to 8 nodes were cut at random, one disk hung, and the coordinator
was replaced within 12 s. Some nodes could always have gone on. In 19 of 1,228 runs no tick committed for 30 s or more, and in the worst for 60 s or more.
With the coordinator's own links cut instead, which can make it resign, the worst of 826 runs took at least 70 s, and with no bad disk 40 s. All went on in the end.

**Cause:** Which links are cut, which sets have lacked data, and who had whole copies at the last commit are known only to the coordinator
that saw it. The next finds each cut again, which takes up to 7 s, and tries each set for 5 s. It may itself be cut off from the nodes that could
serve, and resign in turn.

**Fix:** None yet, and none was tried. The era could record all three, but that changes the format of the cluster's log. Shorter tries would
give up on sets whose holders are only slow to answer.

**Test:** `crates/control/src/simulation/tests.rs`, `a_change_of_coordinator_does_not_prolong_the_search_after_many_cuts`, which is expected to fail.
