# A checkpoint could wait for ever after a failure

**Showed as:** [At full size](../650-what-do-planned-changes-cost-at-full-size.md), a node was shed during a checkpoint. Ticks went on, but 48 shards stayed short of copies, and no log was freed, until the next generation 50 s later.

**Cause:** Read from the logs and the code. A generation's tasks are stopped only after the next has begun. One whose last fetch failed because of that very change could vote that its node was done, after the new generation had reset the vote.
A node that had gained shards then never wrote them, and their replicas waited for it.

**Fix:** A task's progress counts only in its own generation.

**Test:** `a_task_of_the_last_generation_can_not_vote_in_the_next` in `crates/node/src/replicas/keeper.rs`. The simulation has one thread, so it can't show the race.
