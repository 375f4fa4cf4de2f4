# Where does a hot key's row live?

## The problem

One depot has 30% of the parcels. Sums hide that, since senders combine first. An index, a join's input or a view that
keeps rows by depot does not: on 16 workers the depot's owner would hold 5.5 times the mean of that arrangement, and on
128 workers 39 times (calculated). Whatever spreads the key must still bring a retraction to its insertion, give each row
once, and survive a failure at any moment.

## The options

Only the last was built.

| | Why not |
| --- | --- |
| Salt every key, always | Every lookup asks every worker, and every join copies one side to all of them. |
| Leave old rows at home, and spread only new ones | A retraction no longer knows where its insertion is. Readers must add up across workers for ever. |
| Move rows by a protocol beside the tick | A second kind of commit, with its own recovery, and a view that trails would need the old layout too. |
| **Make a row's location a function of the row and the time** | |

During a *spell*, a key's rows live in *pieces*, chosen by a hash of their values. A spell starts and ends at a tick, by
ordinary updates: minus the row where it was, plus the row where it will be. So discarding an uncommitted switch is the
same pop as for any tick, a read of the past finds rows where they then were, and a view that trails catches up through
a switch as through any other change. For a join, the other side's rows of that key are copied to every piece.

A key has four pieces for each worker, evenly spaced over all places. When the cluster has grown fourfold the key is cut
anew, by ending one spell and starting another at the same tick.

## How a reader finds them

At first every read of an arrangement that might have hot keys asked a worker for them, and then asked for the rows. Once
tables could have hot keys that would have been two round trips for every lookup. Now a read says which of *its* keys it
believes to be spread, at first none, and an owner that knows better answers with the truth in place of rows. A subscriber
whose key turns hot polls every place from then on; before, it fell back to a streamed read at every tick.

## The evidence

`cargo test -p dataflow --test recomputation` spreads almost any key, while workers are lost, shards move, views trail and
views are created, and compares every readable time with a recomputation. It counts the generations that began in the
middle of a table's switch, and fails if there were none. With `FIRST_SEED=1000 SEEDS=400`, at ad74b64, 792 generations began so,
and all 76,236 answers were right.

## The cost

A lookup of a spread key asks every node. A join holds the other side's rows of a spread key four times on each worker,
which is wrong for a key that is huge on both sides, though such a join's output is larger still. A subscription that spans
a switch has that stretch added up on its own node, which refuses at 256 MiB. Reducers are never spread: sums combine at
the sender, `MIN`, `MAX` and top-k go through buckets, and a window over one huge partition stays on one worker.
