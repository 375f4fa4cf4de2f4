# When does a tick open, and what may a late node do?

## The problem

A nearly empty tick costs a node 13 ms of CPU, and a Flight batch that arrives alone costs 400 µs. Ticks were meant to come about four times a second, but 64 nodes had four to six, and at times ten,
because checkpoints asked for ticks and streaming producers were taken to wait. And after a long tick the coordinator left a gap of nearly that length, which doubled the age of what came next.
On 32 separate machines only a ninth of a tick's critical path was computing. The rest was waiting, for another machine each time.

Subscribers, the exchange and checkpoints all build on the tick, so its rules come first.

## The rules

**When a tick opens.**

1. On a **beat** of 250 ms (`control::STREAMING_TICK`), by the coordinator's own steady clock, whether or not the last tick has ended. Streamed input asks for nothing. A cluster that has long had no input rests, at every second beat.
2. At once for whoever **waits**: a statement, a broadcast, a change to the catalog, or a producer that has been shown to stop for its answers (`Control::wake`).
3. Without a pause while there is a **backlog**.
4. Work in the background, such as a checkpoint's next step, adds a tick only while no input flows (`Control::nudge`). Otherwise its vote goes with the next beat.

**How many are open.** At most `control::MAX_OPEN_TICKS`. We allowed for four, and [two measured as well](941-what-does-a-late-node-do.md). None follows a change to the catalog until that has committed.

**What is announced.** `Open` says whether its tick is the first of a beat. No member needs a clock that agrees with the coordinator's, and none is told when the next tick will come.

**What a node may not skip.** Every member runs every tick, in order, and its workers run one tick's round at a time. Each tick has its own time, exchange, message to the copies, record in the log, and `Commit`.

**What it may put off or merge.**

- It **seals** a tick, and so chooses its input, only when its workers can begin it, unless the cluster has a backlog. So a late node takes all that has gathered in one pass, and input never waits in a queue of ticks.
  An `Open` may therefore reach the workers well after it reached the node, and a peer's frames may come before it.
- It [reads its streaming producers](942-how-is-a-stream-read-once-a-beat.md) just before it seals a beat's tick. Between beats their bytes stay in the kernel.
- One sync may cover several ticks' records, one vote stands for all earlier ticks, and one record of the ledger commits all that are voted.
- Several `Commit`s may come together. Whatever follows commits, such as a subscriber's feed, may treat them as one.

## Why not otherwise

| Option | Why not |
| --- | --- |
| A beat of 500 ms | On 32 separate machines it cost 2,650 ns an update against 2,830 to 3,080, and the median freshness went from 410 to 690 ms. |
| Four ticks open, each sealed when it opens | Under rotating stops of 100 ms the median freshness was 665 to 778 ms, against 571 to 641. Rounds run one at a time, so input sat in the queue. |
| Beats on multiples of the wall clock, with sockets read 30 ms before | It needs clocks that agree, ages all input by 30 ms, and a node that is held up in those 30 ms misses a whole beat. |
| One round for several ticks' times | All workers would have to agree on which, and that is one more exchange. Sealing late gives the same single pass with no agreement. |
