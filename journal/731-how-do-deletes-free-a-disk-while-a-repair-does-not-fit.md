# How do deletes free a disk while a repair does not fit?

A full cluster that lost a node [could not be emptied](bugs/bug-new-deletes-are-refused-while-a-repair-does-not-fit.md). A new copy logs every tick, as the second machine that has it. Until its base fits, those ticks
can't go, and they kept every segment of the log.

| Option | Verdict |
| --- | --- |
| Drop that copy's ticks | No. Acknowledged writes would be on one machine. |
| Log such copies apart | Not built. Every tick of every repair would need a second sync. |
| Punch holes in segments | Not built. The scrub and older builds would take them for damage. |
| **Rewrite a segment without the parts that snapshots have replaced** | Chosen. The format stays, and it happens only on a disk that is nearly full. |

The new segment is synced, and then renamed over the old one. With a name of its own, a crash could leave both, and a start trusts no tick that two segments hold. A read that has begun keeps the old file open,
since it could not tell that parts were missing from the new one.

## That was not enough

Five nodes with two copies filled disks of 120 MiB with about 135 batches, and one was killed. Each row adds to those above it. The machine was very busy.

| Change | Batches deleted before the first error | If refused deletes are sent again |
| --- | --- | --- |
| None | 6 to 22 | |
| Segments are rewritten | 6, 8, all | Not tried |
| A base that is smaller than its chain needs room for itself once, not twice | 18, 68, 48 | Not tried |
| The four below, measured only together | 4 to 37 | Nine runs of ten deleted all, and regained their copies. One stuck for two minutes. |
| While deletes wait for room, any waste calls for a base | 3 to 20 | Three runs on cores of their own deleted all, in 56 to 93 s. Three on an overloaded machine had deleted two fifths when their time ran out, after 200 s. |

- **New copies leave three quarters of the reserve,** not half. **Deletes leave half,** not a quarter, which was less than one base needs.
- **No room is kept for a second copy of the ticks that only a new copy holds.** They never become increments.
- **A checkpoint on a short disk chooses only as many bases as fit.** It had chosen all. Those that failed got no increment either, and the same late shards failed each time.

In the fourth row, disks stood idle for ten seconds with deletes waiting. Deletes had 6 MB, and chains could waste 8 before a checkpoint was due. That led to the last row. We have no record of why the one run stuck.

## What it costs

A repair or a move that would just have fitted now waits, by a sixteenth of the node's files. Deletes are first held back after an eighth of the files, and not three sixteenths.
With no node lost, the longest wait for a delete on a full disk was 2.1 to 6.0 s in ten runs, and 3.9 to 7.5 s in four before the change.

## How it was checked

The store's model test has compaction among its steps, with failed calls, crashes and damage. The simulation's disks are seldom short, so we ran 500 seeds with compaction always on. They rewrote 375 segments.
Only seed 472 failed, before any tick, and it fails without this change too.

## What we guessed wrong

That rewriting segments would also help [when another program fills the disk](bugs/bug-new-deletes-are-refused-after-another-program-fills-the-disk.md). With the first two changes, that test still failed in every run.
