# A stream that had been superseded named an old number

**Showed as:** Seed 887083 of the simulation, at 945503b. A node was cut off for 3 s, and evicted. Just after its links came back, it told a producer
"expected number 1: number 2 leaves a gap", though batch 1 had been acknowledged. The refused batch was not applied.

**Cause:** A stream answers from its own view of the producer's record, and asked only its own node whether a newer stream had taken over. A node that
is cut off sees none. So it could also say that a number had other rows, ask for a bad batch again under an old number, and call a batch a duplicate
after its producer or its table had been dropped.

**Fix:** Each of these answers waits for the cluster's committed time, as a read does, and is given only if the node has seen no other claim by then
(`Producer::confirm`). Otherwise the stream ends with `ABORTED` or `UNAVAILABLE`.

**Test:** `tests/failures/test_stale_answers.py`, which cuts a node off and asks it for each answer. The seed is in `crates/simulation/tests/seeds.rs`.

**Cost:** A duplicate or a refused batch costs a read index, and is not answered while the cluster is down. The duplicates of a stream wait for
theirs together: a new stream had 1,000 of them answered in under 0.1 s, before and after. New batches cost nothing more.
