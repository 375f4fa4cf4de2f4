# When should a spine merge?

## The problem

Merging by size alone leaves retractions in small batches and their insertions in the largest. And in a cluster `since`
trails by three seconds: until then nothing can cancel, and readers still ask for those ticks' changes.

## What was built

A batch is *young* until `since` has passed it, and then *old*. The two never merge with each other, so a read of recent
changes never scans old rows, and a merge of old batches leaves one time, which takes no space.

All old batches merge when two fifths of them look like garbage, counting two updates for each retraction. The negative
rows that survive such a merge are remembered, so that they don't set off the next. The spine has no clock: it knows that
input has stopped when `since` is a second or more past its last update, and then merges for any gain at all.

## Should young batches merge?

Two rules were measured, one run each, on one core of a 32-core machine shared with builds. The figures are the table's;
the time is for the table and an index.

    cargo bench -p trace --bench spine -- churn --rows 10000000 --updates 40000000 --lag 60

| Rule | Ticks of history | Rewrites | Peak over live bytes | Most batches | ns an update |
| --- | --- | --- | --- | --- | --- |
| Whenever eight are alike (ed0923a) | 12 | 2.74 | 1.88 | 18 | 144 |
| | 60 | 2.99 | 2.80 | 20 | 150 |
| Only in the newer half of the history (9deba6e) | 12 | 2.59 | 1.80 | 28 | 151 |
| | 60 | 2.72 | 2.37 | 29 | 151 |

We chose the second, for its memory. It saves merging and spends it again on probes. Under the first, a merge just
before `since` arrived made its oldest input young again, and kept its garbage for another round.

The history itself can't be avoided. Sixty ticks are 6 million updates here, beside 10 million live rows.

## Probing through history

A sum that changes at every tick has two updates for each tick of history, and reading its present value read them all.
In process, at 23.4 million parcels, 60 ticks of history took the job from 5.1 to 2.5 million updates a second (5299306,
one run each; the machine's load differed between them). Where a key's one row is only ever replaced, its latest
insertion is the answer, so `probe_latest` searches the newest batch first and stops there. With it, and the rule above,
a run with 30 ticks of history gave 3.8 million (04bfda8).
