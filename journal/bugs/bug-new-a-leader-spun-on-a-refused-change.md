# A leader spun on a change of voters that Raft had refused

**Showed as:** A simulated run never ended. A real node would have spun until its lease was renewed or it resigned.

**Cause:** The leader asked again at once, woken by the metrics that Raft published after refusing.

**Fix:** It waits 20 ms after a refusal. See [260](../260-how-can-whole-nodes-be-simulated.md).

**Test:** None of its own. Seed 5505 of the whole-node simulation showed it, and the tests run other seeds.
