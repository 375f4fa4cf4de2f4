# What should a lookup cost?

## The problem

A lookup by key took 600 to 1,000 µs of CPU, where PostgreSQL takes about 45 and a bare responder 13. The spine's part was 19 µs. The
rest went into binding the query again, planning it in DataFusion, a read index, a hold, a stream to the owner, a message to its
worker, and 16 context switches. A prototype that recognised one statement by its words took 17 µs. The aim was twice PostgreSQL's rate.

## The design

**The short path may give up, and never fails.** An error, a negative count, a hot key, a lagging view, a failure or a large answer
all send the query down the long path. So there is no second set of rules for errors and retries. A lookup that gives up has cost at most
half a second for each of its waits.

**It is compiled from the bound query** (`sql::session::lookup`), with the scan's own rules for keys and indexes, and the same evaluators.
The plan that settles a statement's types has stand-ins for some parameters: `LIMIT $1` is `LIMIT 1` there. So it is compiled once only if
each parameter is an operand of a comparison, and otherwise for each run. The same test says when a simple query's literals may be masked.

**Readers are asked for ahead** (`node::read::lookup::readers`). The prototype had workers publish one at each tick, for ever. Now a task
waits for the next reader for as long as lookups come, and workers know nothing of it. One that was taken before its tick committed is not
used if that tick was reopened. A probe that would need the disk goes to another thread.

**The time is exact, and comes from the read index,** one for a batch of lookups. A coordinator that is the only voter has nobody to ask, and
applies its usual rule at once. The simulation catches the planted bug `UnconfirmedLookup`, in which every coordinator does so.

## What each step gave

CPU µs for a lookup in a view of 200,000 rows: pgbench, 64 clients, servers on four cores and the load on two. Other work kept the
machine's load between 100 and 300, so equal runs differ by a third. The first column's two runs were made in turn.

| | Prepared | Simple | Unnamed | Prepared, three nodes |
| --- | --- | --- | --- | --- |
| The long path | 1,011, 980 | 698 | 985 | 852 |
| The short path, with sockets polled by the runtime that serves them (b44abee) | 58, 43 | 34 | 55 | 128 |
| Large futures boxed, settings not copied, a yield before each batch (b464a38) | 32, 27 | 32 | 40 | 85 |
| Smaller futures still (1229a1d) | 32, 26 | 28 | 32 | 82 |

Beside PostgreSQL 15 on one node, at 1229a1d, by the medians of three runs:

| Clients | CPU µs | PostgreSQL's | Rate over PostgreSQL's | The same, beside writes |
| --- | --- | --- | --- | --- |
| 1 | 67 | 54 | 0.83 | 0.34 |
| 64 | 30 | 37 | 0.65 | 0.40 |
| 256 | 30 | 37 | 0.77 | 0.70 |

**So the aim was not shown.** The rates are low in part because our four threads waited for a core as long as they ran, while
PostgreSQL has a process for each client to compete with. But by CPU alone we are only 1.25 times as fast. The kernel has 44% of ours, and no
function outside it more than 4%.

## What failed, and wrong guesses

- We expected the probe and the wire's messages to be the cost. The largest was `memmove`, at 17%: each message moved the future of every
  statement that it might have been.
- The first build found keys by a column's id, where the scan's rule wants its position. It mostly gave up, so most tests passed, and once it
  probed the wrong key. A path that may give up needs a counter, and tests that assert it: hence `deltrie_lookups_total`.

## Not done

- Answering Bind, Execute and Sync straight from the buffer, as the prototype did. It would be a second reader of the protocol.
- Replacing the read index among several voters, which gave the prototype 46,000 lookups a second against 18,000. It needs a fence that looks at
  the voters' logs, and must keep the promise that a read shows the outcome of a write that ended with 40003. A simpler rule than the prototype's
  may do: every commit needs the reader's own node's vote, so it could wait for the last tick that it has voted for, and read exactly that time.
- Flight's queries still take the long path.
