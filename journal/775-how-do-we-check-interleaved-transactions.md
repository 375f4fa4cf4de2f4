# How do we check interleaved transactions?

Random faults met almost none of the bugs where a lock meets a change of schema. `tests/random_schedules.py` draws two to four
connections' transactions from a seed, gives them turns, and cancels some statements at random points.

**We did not run the two engines in step.** An `INSERT` takes no lock here, and a reader never waits, so they would part at once.
PostgreSQL instead runs the committed transactions one after another, in each order that their times allow. One order must give the
same answers and the same relations. A read before its transaction's first write must equal one of the states in between.

| Build | Seeds | Wrong | Transactions | Committed | 40001 | 40P01 |
| --- | --- | --- | --- | --- | --- | --- |
| a4d8d79 | 0 to 399 | 30 | 3,009 | 2,188 | 224 | 8 |
| b282514 | 0 to 1,999 | 0 | 14,993 | 11,226 | 629 | 157 |

The aim was 20,000 schedules, but a thousand took about ten minutes on a loaded machine. We did not sort the 30 by cause. Among those that we
read are a write to a table that was swapped away, a lock on one, and a `SERIALIZABLE` commit across a swap of columns.

**We guessed wrong once.** The checker first held a snapshot to the time of its first read. A transaction that creates something may move its
snapshot on, if nothing that it read has changed, so any time between its first and its last read counts.

It runs on one node, with no faults, as the administrator. It draws no `COPY`, producers or cursors, does not make allocations fail, and does not
check that an error such as 23505 was deserved.
