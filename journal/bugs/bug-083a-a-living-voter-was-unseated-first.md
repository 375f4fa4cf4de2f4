# A living voter was unseated before the dead one

**Showed as:** Of five voters one died. A second death while the seats were changing stopped the cluster, with three of
five up.

**Cause:** Five seats became three one at a time, and spare voters left in the order of their names.

**Fix:** Since c57a5c8 five voters keep their seats when one is evicted, evicted voters are the first to go, and voters
change by joint consensus.

**Test:** `crates/consensus/src/seats/tests.rs`,
`an_evicted_voter_keeps_its_seat_unless_one_more_failure_would_then_stop_the_rest`
