# A voter that had saved no charter named the wrong wait

**Showed as:** A voter was killed 30 ms after its cluster was founded, and the other two lost their disks. All three rightly
waited, but it said that the others had to be started, and they said that no cluster had answered.

**Cause:** The charter is saved up to 150 ms after it is learned. Without one, a voter could not show empty nodes their cluster.

**Fix:** A start that finds no charter takes the seats from the log, if the log shows them to be confirmed.

**Test:** `crates/consensus/tests/cluster/disks.rs`,
`a_voter_that_died_before_it_saved_its_charter_still_tells_empty_ones_what_is_waited_for`
