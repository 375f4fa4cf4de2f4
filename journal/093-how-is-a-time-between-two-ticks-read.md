# How is a time between two ticks read?

## The problem

`AS OF` a time between two ticks must read the earlier tick. For tables that comes free, since updates have only ticks'
times. It does not for a view that filters on `now()`. Kept up tick by tick, a row appears at the first tick after it falls
due. Rebuilt after a restart, it appears at the very millisecond. So one time had two answers, and a one-off query's
`now()` was a time at which no tick had been.

## The options

Neither of the first two was built, so nothing here was measured.

- **Keep the ticks' times in the consensus state.** An hour's `retain` at 200 ticks a second is 720,000 of them in every
  snapshot of it.
- **Round when rebuilding.** That needs the same list on every worker.
- **A table** (ac3f0bf). It has no columns and one row, and each tick adds to that row's count the milliseconds since the
  tick before. Its count as of any time is then the time of the last tick. It is saved, copied, moved and compacted as any
  table is, with no code of its own.

## The cost

One worker stores an update for each tick in the longest `retain`, and a read with `AS OF` asks that worker first. No tick
is quite empty on that shard's copies. Those updates are all one row, which [a merge takes in one step](014-how-small-is-a-chunk-and-how-short-a-merge-step.md),
so hours of `retain` under a trickle of writes will make a long step. We have not measured how long.

    ./test -k between_two_ticks
