# Did the new work keep the promises?

Tails, parallel repair, `init`, subscribers that hear every time, writes by key, lookups and rows on disk all landed within hours. A model that wrote
none of them added clients to the audit for increments and inserts by key, for lookups and for short-lived rows, and then ran these. The machine was often overloaded.

| Check | Engine | Size | Outcome |
| --- | --- | --- | --- |
| Simulation, seeds from 3,000,000 | e22a7af | 12,750 seeds, 66,672 faults, 1.25 million answers | no failure |
| Seeds from 4,000,000 | 8fd56b4 | 9,500 seeds, 49,943 faults, 0.94 million answers | no failure |
| An outside record of clients, seeds 1 and 6 | e22a7af | 3.7 million updates, 1,682 transactions | 38 promises kept; full memory not reached |
| Seed 3 | 8fd56b4 | 2.2 million updates, 1,832 transactions | the same |
| `tests/random_faults.py --network`, seed 901, 384 MiB | e22a7af | 14.0 million updates | right answers; findings 1 and 2 |
| Seed 902, four nodes | 4d26093 | 10.5 million updates | every promise kept |
| Seed 903, `--seconds 170 --memory-mib 384 --rows-per-s 80000` | 8fd56b4 | 13.9 million updates | right answers; finding 3 |

The simulation took its four modes in turn. That is far fewer seeds than the 200,000 that a change to recovery calls for.

1. [A small query was refused beside a greedy one](bugs/bug-new-a-small-query-is-refused-beside-a-greedy-one.md). It is open.
2. A subscriber could not resume across a time at which its view had divided by zero. That follows from hearing every time, and is documented. The
   checker now excuses it only if the record has such a row after the subscriber's time.
3. A statement of a `REPEATABLE READ` transfer waited 17.0 s during failures around a distant node, and then got 40001. The limit is 15 s. Waits of 17 to 20 s had been seen in two
   fault tests before a lock's wait after a failure was bounded, so that fix is probably not whole. It is open, and its cause was not found.

One change to a test was found to be weaker: a quick view had been moved to another table than the lagging one. A test without timing now covers that again.
