# How does a write larger than memory take effect at one time?

A write took effect in one tick, so it had to fit in one node's memory, and held up all other writers meanwhile. A `DELETE` failed at about half a
million rows. [Journal 391](391-how-do-rows-expire.md) added a setting that deleted in parts, which readers saw. A source needs the same thing for an
upstream transaction, over several tables.

Only the last option was built. The others were worked out on paper until each met its flaw.

| Option | What stopped it |
| --- | --- |
| One long tick that streams | All writers wait, and a node that leaves a tick open for 9 s is evicted. |
| Stage in a hidden table, and have workers splice its chunks into the real one | The log would hold a marker and not rows, so every path of recovery must learn to splice. Upserts need a second pass to find the rows that they replace. |
| Stage in a hidden table, commit, and then copy it over in parts while reads wait | Everything is written twice. A view that joins the table to another stops for the whole copy. A full disk after the commit leaves the table unreadable. |
| Write in place, and have the read path hide the times in between | Views would hold partial states, so each of them needs gaps, and so does each way of reading. |
| **Write in place, and have the table's spine read those times as the last of them** | A rollback costs as much as the write. |

## Why it is small

The parts are ordinary updates, so the log, the snapshots, the copies and the takeovers know nothing of them. What is new is one function from stored times to
effective times, applied where a snapshot of a spine is read. Views, lookups and subscribers all read through that, so none has changed. To a view the
publication is one very large change, which it already knew how to catch up with in bounded passes.

Three things had to give way. `since` stops at a span's start until it can pass its end, in merges and in snapshots, or older updates would merge with staged ones. A table's
hot keys don't move while a span is open. And indexes are not derived from its input early.

The history that `since` keeps is also the undo log. A rollback reads the net changes since the claim and writes their opposite, so it can be started over by anybody.

## Wrong guesses

- **That the span could end a millisecond after the catalog's tick,** which would have needed no new message. But that time is no tick. A read between it and the next tick would
  have seen the table changed and its views not. So the publication rides in the tick's first exchange, as an attached write does.
- **That a rollback could just mark the span as void.** Logs, snapshots and backups would keep the updates for an unknown time, and the mark would have to outlive them all.
- **That staged deletes should count as deletes on a filling disk.** They free nothing until they are published, and their rollback inserts. So they stop where inserts stop, and the
  reserve is left for the rollback.

## What it costs

Two changes to the catalog, and the work of up to 64 MiB that a deletion does before it finds that it is large. While a span is open nothing in the table cancels. A backup
waits for it to close, since its chunks go up unread.
