# What must a probe read of rows on disk?

With a table of four times memory, a release build took 21 µs of CPU to load a row at 12 million, and rising, where a resident table takes 0.86. Every new key was looked for in every cold run, and a new row of 66 bytes read
3.2 KB. A random upsert read 30 to 39 KB and took 69 to 100 µs, against 2 in large batches and 8 in small ones. The aims were 3 and 5 times resident. **Both are missed.**

## Bounds

A prototype kept each chunk's least and greatest key, by inverting the hash of one word. It took 1.8, 3.3, 3.3 and 7.1 µs at 4, 8, 12 and 24 million rows. Its cost still rose, since each key visited a chunk of every run. A chunk is
a sample of its run, so its bounds say no more than the run's. Now a run has the bounds, for each lane of the key, which also serves times, texts, time-ordered UUIDs and keys of several columns. A run that is apart from a
probe's keys is not visited. Random UUIDs gain nothing, and nor do chunks that are still in a snapshot's file.

## Pages

A chunk is packed by lanes, so no 4 KiB of it hold a row.

| | |
| --- | --- |
| Read a block of each lane | Ten reads for one. Not built. |
| Chunks of 4 KiB | Their summaries would take 7% of the table, which is 30% of memory. Not built. |
| Write both forms | Twice the disk. Not built. |
| Interleave the lanes' bytes, so that joining is a copy | Offsets, dictionaries and long strings each need their own case. Not built, and the next to try. |
| **Sixteen small chunks under one summary, packed together again when all are needed** | 16 bytes a page stay in memory, with its checksum. Only scratch files change, so no stored format does. |

## Measured

    python -m benchmarks.cold_costs

Development builds, one run each, with files in memory, on a machine whose load was 90 to 140. Sums were checked. CPU µs, and bytes read, for a row.

| 384 MiB | Before | After | Resident |
| --- | --- | --- | --- |
| Loading, to 2.4 million | 3.7; 500 | 2.0; 38 | |
| to 4.8 million | 8.2; 1,213 | 5.8; 515 | |
| to 6 million | 9.4; 1,344 | 8.7; 1,001 | |
| to 7.2 million | `UNAVAILABLE` | 5.2; 502 | |
| 200,000 upserts into those | | 36; 10,000 | |
| Another run, to 8, 12, 16 and 20 million | | 8.4, 9.6, 10.2, 9.3; 890 to 1,074 | 0.7 to 1.0 |
| to 24 million | | 17.4; 1,795 | 1.0 |
| 8,000 upserts into those | | 114, 95; 10,400 | 11, 10 |
| 200,000 | | 119, 133; 17,400 to 20,500 | 1.6, 2.0 |

The earlier build finished no run of this benchmark. It also ended in `UNAVAILABLE` as a release build, past 8 million, and we did not find out why. So upserts have no figure from before on the same terms, and we did not
measure bounds and pages apart.

## What we guessed wrong

**That an upsert's cost was its bytes.** It reads a half to a third of them now, and at 24 million rows takes no less CPU than the release build did. Half of that is on the threads that read, and a quarter of all is switching between
threads. Each read is a job of its own, and opens its file. Several reads to a job, or one queue to the kernel, come next. The watchdog takes a job for one read, so it must change with them.

**That a load's cost was its probes.** With those gone, the workers are a seventh of the profile. Checkpoints and merges read each row about fourteen times, and pages make every such read dearer, since they must be joined. That may be why the
prototype, which had no pages, loaded for less. Pages should be made only for a spine whose probes really read, and the rewriting itself must shrink.
