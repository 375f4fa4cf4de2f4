# A large edit of the catalog broke the links of the tree

**Showed as:** Of 18 nodes, three had links of 1.2 Mbit/s. A definition of 600 kB started generation after generation, each because a link
"broke", and its `CREATE` ended in doubt.

**Cause:** While [a large edit is on its way](bug-new-a-large-catalog-stops-a-cold-start-on-slow-links.md), its repeats are dropped, and those were
the parent's heartbeats. With over 16 nodes some parents are members, and a child reports its link to one that is silent for 2.8 s.

**Fix:** Each such message is also sent at once without its ticks.

**Test:** `crates/control/src/simulation/tests.rs`, `a_large_edit_that_is_slow_to_pass_down_the_tree_breaks_no_link`.

**Cost:** None. As before, a few nodes that keep the others waiting for over 6 s are evicted.
