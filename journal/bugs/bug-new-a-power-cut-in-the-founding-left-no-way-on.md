# A power cut in the founding left no way on

**Showed as:** In the simulation's seed 472, one of four nodes failed to sync its first vote, and all lost power 4 ms after a leader was elected. Nothing had been written. They then waited for ever for that node, though it was running, and `deltrie init --accept-loss` did nothing.

**Cause:** Each folder named the cluster, but none had its charter yet, and only the leader's log counted as filled. A loss can be accepted only once no voter is absent. A voter showed that it had a seat by its own log or its charter, and that node had neither.

We guessed wrong twice from the code, that the node did not know its cluster. One line of logging settled it.

**Fix:** Until there is a charter, the hearer's own log says who has a seat. The nodes now name the disks that they lack, and `--accept-loss` goes on. That command is [no longer needed](bug-new-a-cluster-waited-for-a-loss-that-it-had-not-had.md) here.

**Test:** `seeds_that_once_failed_pass` in `crates/simulation/tests/seeds.rs`.
