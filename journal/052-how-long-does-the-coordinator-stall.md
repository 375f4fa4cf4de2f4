# How long does the coordinator's log stall?

## The problem

Every tick waits for one commit, and a lost leader must leave most of ten seconds for rebuilding. But nodes run flat out
on one core, and an election that nobody needed stops the whole cluster.

## The choice

Heartbeats go every 100 ms, and a follower stands after 1.2 to 1.6 s of silence, with a pre-vote. A witness is excused
when it is a second late. A new leader gives the last one only 200 ms, since it has been silent for longer already. The
log is one file, written by one thread with one sync a batch; a snapshot rewrites it every 2,000 entries.

`cargo run --release -p consensus --example timings`, commit 3fef49a. All nodes were in one process on loopback and one
virtual disk, on a 32-core machine shared with builds. Faults are timed until the next write is confirmed and read.

| | Runs | Least | Median | Most |
| --- | --- | --- | --- | --- |
| Propose, 1 voter | 5,000 | 0.37 ms | 0.56 ms | 8.9 ms |
| Propose, 3 voters | 5,000 | 0.57 ms | 0.85 ms | 6.9 ms |
| Propose, 5 voters | 5,000 | 0.73 ms | 1.13 ms | 7.7 ms |
| Read index, 3 voters | 5,000 | 0.09 ms | 0.15 ms | 0.45 ms |
| Follower killed | 10 | 0.95 s | 0.95 s | 1.01 s |
| Leader killed | 10 | 1.40 s | 1.53 s | 1.69 s |
| All killed and started | 10 | 0.52 s | 0.63 s | 0.74 s |
| All killed, one destroyed, two started | 10 | 4.05 s | 4.21 s | 4.44 s |

With three nodes and eight spinning threads all pinned to one core (`-- busy`), a minute held 8,528 writes in one term,
the slowest taking 92 ms.

## What failed

An election takes several syncs in a row, and openraft's timeouts are fixed. We made every sync sleep, through a
preloaded library, and ran the test that kills two leaders in turn, four times at each delay. At 250 and 500 ms it
passed. At 900 ms three runs of four elected nobody in 30 s. Since commit 0bbddd2 a voter starts no election for three
times as long as its last vote took to sync, and all twelve runs pass. Slower disks were not tried.
