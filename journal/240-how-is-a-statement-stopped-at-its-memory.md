# How is a statement stopped at its memory?

## The problem

[185](185-what-may-one-statement-take.md) counted in the allocator and failed at the next check. What an operator took between
two checks was bounded beforehand by a formula. [193](193-what-did-independent-searches-find.md) found a case that the
formulas missed each time that it looked: 5 of 12 seeds of `tests/hostile` took a node of 512 MiB past its limit, up to 1,158.

## Options

- **A process for each statement**, with a hard limit. It is sound on stable Rust. But scans would cross a pipe, a lookup would
  pay for that, and a limit on a process says nothing of all statements together. Not built.
- **Refusing the allocation.** 185 dismissed this, since an allocator may not unwind. It need not: it returns null, and
  `handle_alloc_error` calls a hook, which is allowed to. A program of ten lines showed that this works on Rust 1.95, with
  and without link-time optimisation. This is what we chose.

## The choice

Each thread has one count, its headroom, so an allocation costs one comparison more than before. When the headroom is used up
within `heap::limited`, the allocator asks the statement's account, which asks the node. A refusal unwinds to the statement's
boundary, and is SQLSTATE 53200.

A query has one account for as long as it runs, and the tasks that DataFusion spawns inherit it. Blocks carry no owner, so the
count is right only if they are freed where they were counted. Two crossings matter. A scan's batch is added when it arrives,
and an answer's batch is kept until the next poll, so that it is freed inside. Safety does not rest on the count: each grant
also looks at the resident size.

DataFusion now has no limit of its own, and the formulas are gone (`session/appetite.rs`, last at de2b25c).

The costs:

- The hook is unstable. `.cargo/config.toml` allows it for `heap` alone. A build that does not see that file warns, and
  then fails statements only at checks.
- Libraries are not written to be ended at any allocation. `BTreeMap` allocates in the middle of a split, so a block
  that could be one of its nodes is never refused. What requests share, such as links, runs in `heap::unlimited`. A small overdraft comes first, so
  that the unwinding is nearly always from the loop that is greedy.
- Room that is never touched counts, and so do passing copies. So running work may have half of a node, where it had a third.

The most rows that an empty node of 512 MiB answered for, in millions, by bisection to within 7%. Each has two integers and an MD5.

| Query | de2b25c | With accounts |
| --- | --- | --- |
| Sort by the text; by an integer | 1.8; 1.9 | 1.8; 4.0 |
| Groups by the text; by an integer | 1.0; 3.5 | 1.8; 3.5 |
| `count(DISTINCT)`; a window | 1.8; 1.9 | 1.9; 2.7 |
| `INSERT ... SELECT` | 3.3 | 3.3 |
| A join of the rows with themselves | 2.9 | **2.4** |
| One `string_agg` of all | 3.1 | **1.9** |
| Peak of the node, MiB | 390 | 350 |

The last took the old node past the mark at which writes wait.

## What failed

- Arrow panics on a column of over 2 GiB before it asks for the memory. The formulas had hidden that. A statement's panic is
  now an error.
- A union ran all its branches at once, each with a scan under way. They now run in turn. With no task between them, a chain of 80
  unions then never ended: each stage spends a unit of the runtime's budget of 128 for a poll, and no poll reached the bottom.
- With the allocator alone, crowds of scans still took nodes to 493 and 512 MiB. Their first rows arrive before any query is
  charged, and an owner sent a step before it had charged for it. Few scans now start at a time, and owners charge first.
- Lookups were refused in two of five runs. We take it that they had waited 10 ms for a core, which made them long work on a
  full node. Work is now denied only after it has computed for a slice.
- A crowd that compiled a slow pattern kept every thread, and a lookup waited 30 s. Such work now gives way first.
- A test expected `max(s) OVER ()` to be refused, only because the formula refused it. It fits, and is answered. The test now
  has `min(s)`, which does not.

## Measured

Release builds, on a machine with a load of 100 to 230 on 32 cores. No node died in any run.

| Build | Seeds, and length | Peaks of 512 MiB | Longest acknowledgement |
| --- | --- | --- | --- |
| The allocator's refusal alone | 213, 214, 228; 150 s | 359, 362, 368 | 1.9 s |
| | 224, 225; 150 s | a lookup was refused | |
| Lookups mended | 224, 225, 301, 302; 240 s | 382, 494, 418, 423 | **2.3 s** |
| | 311, 312, 313; 480 s | 382, **512**, 493 | **2.1 s** |
| Few scans start at a time | 400, 401; 30 minutes | **807**, **606** | **7.6 s** |

**So the half hour is not passed.** In 16,350 attacks a node passed its limit four times, each under a crowd of up to 200 connections with
one query: 400/0/2016, 401/1/924, 401/0/1335, and 401/1/1474 or 401/0/1433. The first three scan rows of 900 kB. None that we replayed alone passed the limit.
In the replay of 401/1/924 the node had 383 MiB, of which 56 were charged. We take the rest to be rows on their way from the owners, which
are sent on credit and charged only when the query takes them. We did not prove it.

Since then scans start one at a time when there is no room for their first rows, and long work has nothing for free. On a debug build that replay's
peak fell from 403 to 356, and that of a crowd of slow patterns from 436 to 315. There has been no long run. The sound mend is for an owner to send
nothing that its asker has not yet charged.

Of the 22 waits of over 2 s in the long runs, 20 were beside a hostile Flight batch. The other two took 2.3 and 2.8 s.

## Six runs of half an hour

At 6850d97 a scan is charged for all that its owners may send ahead: their credit, and one more step each. These are release builds of that
commit, each on a machine of eight cores of its own. No node died, and there was no new generation.

| Seed | Attacks | Peaks of 512 MiB | Longest acknowledgement |
| --- | --- | --- | --- |
| 400 | 13,056 | 473, 473, 475 | **2.66 s** |
| 401 | 12,448 | 472, 470, 477 | **2.80 s** |
| 600 | 12,529 | 472, 458, 477 | **2.91 s** |
| 401, with `--views` | 23,623 | 502, **529**, **529** | 1.44 s |
| 501, with `--views` | 24,870 | **640**, 479, 482 | 1.47 s |
| 601, with `--views` | 21,719 | 508, **521**, 497 | **3.20 s** |

**None passed.** Without views, memory held. In all four runs that waited over 2 s, such a wait came within the first ten seconds, at the same moment on
separate machines. We don't know whether the nodes' start or the machines were to blame. With views, the limit was first passed
near 401/0/1580, 501/0/1548 and 601/3/2828, which have not been replayed. The limit on a view's weight was 250,000 then. It has since been raised to
1,500,000, because it refused an ordinary view.
