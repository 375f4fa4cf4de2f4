# How does the console know why the cluster is behind?

## The problem

The console must show rate and freshness over time, name the cause of lateness, work during a failure, and cost little
at 1,000 nodes. All there was to draw from was `/status`, which asks every node, and has no past.

## Where the history comes from

Only the second option was built. The first was ruled out by arithmetic.

1. **The page polls `/status` and keeps what it sees.** Each browser costs 1,000 calls a second, a page opened after the
   trouble shows nothing, and one silent node holds each answer for its timeout: 9 s at that size.
2. **Commits carry it.** Votes already summed the updates on their way up the tree. They now carry the longest wait too,
   and the commit brings both down. Every node has the whole cluster's history, for about ten bytes a commit.

Only the heat maps and sizes still ask every node. All viewers of a node share one survey, which lives for 10 ms a
node. A request waits 1.5 s for it and then takes the last. For 1,000 nodes it is about 700 kB, sent only when new. That
size, and the look of the page, come from a real node's answer multiplied: the console has not met 1,000 real nodes.

## Finding the cause

A tick waits for its slowest part, so the time of a tick is the same on every node and blames no one. The rules in
`monitor/findings.rs` use only what waiting does not raise: a disk's own sync, and a worker's time with work, both by the
clock and in CPU. The gap between those two is a worker that waits for a core.

We planted faults under `bench larchmont --at` on four nodes, and read the verdict 20 times, a second apart. The machine
was shared, and had more work than cores.

| Planted | First rules (65c9635) | Second (b72a6af) |
| --- | --- | --- |
| One node's syncs take 700 ms longer | Of 18 before its eviction: 7 that disk, **11 "the network"** | Of 17: 15 that disk, 2 "the network" |
| One node shares its core with 12 busy loops | 3 that node, **17 "Keeping up"** | 20 that node |
| More load than it can take (4M, then 5M a second) | 13 "waiting for cores", 3 "all busy", **4 "Keeping up"** | 17 "waiting for cores", 3 "all busy" |

"Waiting for cores" was true in the last row: workers ran for 44-63% of the time. The last two wrong verdicts were met
by blaming a slow sync whenever no worker is busy; that has only a unit test. A slow network was not planted.

## What we guessed wrong

- **That a slow sync is most of its tick.** Two ticks are open at once, so each waits for its own sync and the last
  one's. The share came out at exactly half, where the threshold was.
- **That only lateness matters.** "Keeping up" stood over a worker that was 100% busy. Hence "At its limit".
- **That negative rows are worth a line.** Under Larchmont's load some 1,600 retractions were ahead of their insertions,
  and the line came and went. It now shows only when the cluster is idle.
- **That an edge may pass behind a box.** It then looks like that box's input. Edges now keep their source's row free.

The console's freshness starts when a node takes a batch. Through one eviction it peaked at about 2.6 s, and the
benchmark's, which includes the client's own queue and the subscriber, at 3.8 s.
