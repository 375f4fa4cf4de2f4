# A stream that had been superseded named an old number

**Showed as:** Seed 887083 of the simulation, at 945503b. A node was cut off for 3 s, and evicted. Just after its links came back, it told a producer
"expected number 1: number 2 leaves a gap", though batch 1 had been acknowledged. The refused batch was not applied.

**Cause:** The answer came from the evicted node, which had not joined again. The rest is from reading the code. The stream had its claim, and the producer's record, as of
a time before the cut, and a newer stream elsewhere then saved batches. `Producer::recognise` asks only its own node whether the claim still holds.

**Fix:** None yet, and none was tried. Before it refuses a number, a stream could have the cluster confirm its claim.

**Test:** `crates/simulation/tests/seeds.rs`, `a_superseded_stream_is_not_told_of_a_gap`, which is expected to fail.
