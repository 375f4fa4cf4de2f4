# What does an idle node do?

## The problem

An idle node of four took 3.3% of a core here, and its coordinator 4.5%. The aim was 1%. It switched threads 545 times a second, at about 60 µs each.
No function stood out. A dozen loops polled at their own periods of 20 to 250 ms, and each woke the process by itself.

## What changed

1. **Chores share their wakings.** They sleep until the wall clock shows a multiple of their period (`host::next_beat`).
2. **Watchers poll quickly only when something is amiss.** A follower looks once a heartbeat until its leader has been silent for 200 ms, and then every 20 ms as before. It now counts silence
   from the moment of hearing, so its deadline is the same, and a refused connection wakes it at once. The meter of pauses sleeps 100 ms until it has seen one.
3. **After 5 s without a wish for a tick, idle ticks are 500 ms apart.** The search for stragglers does not count that as lateness.

Four nodes with Larchmont's views, on a busy machine, where the same work varies by a fifth:

| | A follower, % of a core | The coordinator | A follower's switches a second |
| --- | --- | --- | --- |
| 72e08a1 | 2.9 to 3.5 | 4.2, 4.9 | 543, 550 |
| With 1 and 2 | 2.0 to 2.2 | 3.0 | 400 |
| And 3 | 1.9 to 2.2 | 2.7, 3.6 | 308, 319 |

**The aim is missed.** What is left is messages: Raft's heartbeats, the tree's, pings, greetings, and two ticks with two syncs each. Halving those
would slow the detection of failures, or leave it less slack. Carrying them all in one message would not, and is not built.

**Wrong guesses.** We took idle ticks for nearly half of the cost, and halving them saved less than we could measure. Tokio's timer wheel also wakes
the process to move timers between its levels, so sharing deadlines removed fewer wakings than it should.
