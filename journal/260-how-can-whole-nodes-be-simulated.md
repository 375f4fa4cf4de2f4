# How can whole nodes be simulated?

## The problem

`control`'s simulation runs the real coordinator among models of the Raft log, the disk and the node. It has no rows. So
nothing that replays from a seed ran the tick's driver, the store, openraft or the replicas' upkeep, and what those do at
a loss of power was tested only by killing real processes, which keeps the page cache.

The driver was also hard to read apart from the rest: it was one `async` task on a `Core` of 18 fields, which every
module could reach.

## What was done

`Core` is now four fields, which say how far the node has come. Ingest, replication and serving each own their state, and
only the driver's shell and the status see all three. The driver is `on(now, event) -> Vec<Action>`. Two of its actions,
planning and sealing, are questions whose answer is the next event. That keeps the old order of things exactly.

For the simulation there were three ways. Only the last was built, so the first two are reasoning and not measurement.

| Option | For | Against |
| --- | --- | --- |
| Traits for clocks, files and chance, passed to every crate | No tricks | `Instant::now()` is called in dozens of places, and openraft, Tokio's `select!` and every `HashMap` draw their own random numbers. One call that is missed breaks replay in silence. |
| turmoil, or one runtime with a paused clock | A library | The first steps every host each millisecond, and the second can't kill or pause one node. Neither reaches `std`'s clock, its hash keys, or `std::fs`. |
| Replace functions of the C library in one program | Covers all code, and code not yet written | Linux only, and some `unsafe` |

The program defines `clock_gettime`, `getrandom`, `fsync`, `fdatasync`, `fstatvfs` and `epoll_wait`. The last is how each
node gets a runtime of its own: Tokio calls it when it is idle, with the time until its next timer, which is all that a
simulation of discrete events needs. Files are real ones in memory, and `fsync` notes what would outlast a loss of power.

What is left for a seam is in `host`: threads, sockets, the resident size, the build's id, and thresholds of size. Those are
divided by up to 4,096, since a few hundred rows would otherwise never make an increment, a second log segment or a hot key.

Each seed is a forked process. A digest of every byte on every link, with its moment, is the same whether a seed runs
alone or among others.

## What it finds

Three bugs are planted, behind switches that a release build does not contain. Each is caught.

| Bug | First seed that failed, in one build | By what |
| --- | --- | --- |
| Saved views are taken to be as new as the tables | 2 | an answer differs from the one computed from scratch |
| A snapshot is named without having been synced | 0 | after a loss of power, service does not come back |
| Files are deleted before the names of those that replace them are durable | 305 | the same |

The last needs every replica of a shard to lose power, or its disk, within one short window. So a loss of power now
favours keeping deletions while it undoes renamings.

Without planted bugs, 8,000 seeds of one build and 2,000 of each of three later ones passed.

Seed 5505 of d96305f then found a real fault: it never ended. Raft refuses a change of seats while the leader's lease has
lapsed, and the leader asked again at once, woken by the metrics that Raft published after refusing. A real node would
spin until the lease was renewed or it resigned; here a turn takes no time, so neither happened. The leader now waits
20 ms after a refusal, as it already did for proposals.

## What it costs

A seed is about 12 simulated seconds of two to six nodes. On a machine with five times as many runnable threads as cores,
100 seeds took 243 ms of CPU time each in a release build, and 309 ms in a debug build (27c319b). Long storms and failing
disks were added after that, among other changes, and 2,000 seeds then took 563 ms each in a debug build on the same busy
machine (7f6bf80). The profile is flat: no function has more than 4%.

## Wrong guesses

- We aimed for tens of milliseconds, and the first version took 1.6 s. Two shards a worker in place of eight, our own
  allocator and shorter storms brought that to 0.35 s together.
- We expected a release build to be several times faster. It is a fifth faster, so long runs may as well keep their assertions.
- Firing timers together, to save turns, saved nothing that we could see. It stays, since it varies the order of events.

## What it does not cover

The gateway, TLS, locks and transactions. Sockets never fill, writes and allocations never fail, and nothing is large. Work
on another thread is one indivisible step, so a race inside the store is not seen. `control`'s simulation stays, with its
models: it runs a thousand nodes, asserts how soon nodes are evicted, and plants nine bugs of its own in those models.
