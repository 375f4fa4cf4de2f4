# How should a new owner get its shards?

## The problem

A planned switch gave a worker its shards unread, so its first ticks read from disk whatever they touched. On slow machines views then stayed behind for up to 49 s
([entry 540](540-does-a-bad-day-pass-at-full-size.md)). The remedy was steps of 200 MB, 10 s apart. So a node that was away for 13 s came back in three to eight generations, each onto cold memory.
The traced run of [entry 875](875-what-may-a-returning-node-cost-the-others.md) had 98 generations for seven troubles.

## The choice

The next owner reads the shard's snapshots into a cache first (`replicas::preload`). Then all shards switch in one generation. The steps, their size and their pause are deleted.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is kept? | Verified bytes, by snapshot and position. A takeover moves them into its chunks, with no copy. | Spines that follow the ticks, which would be a second owner. The page cache, which no budget counts. |
| How does the coordinator hear? | Each vote counts the shards that are loaded, and the counts are added up. That is fenced by the generation, and repeats itself. | A flag for *still loading*, which the news that a copy is whole can overtake. Calling a copy whole only once it is loaded, which would lengthen every repair. |
| What about the checkpoint that comes just before the switch? | Its snapshots are read as they arrive, and a new base drops its chain's chunks. A shard that was loaded once stays so. | Waiting for those too. The moment after the checkpoint would pass, and the next would bring new files again. |
| What if memory is short? | It reads as much as a takeover would keep in memory, and then counts as loaded. It is dropped as soon as rows would go to disk. | Holding the move back, though the shards may be meant to stay cold. |
| What if some copies never fill? | After 10 s without progress, the shards that are filled go ahead. On full disks they free the room that the rest need. | |

Shards switched once half were filled ([entry 310](310-how-does-repair-outrun-trouble.md)). They now wait for all that change owners, but not for copies that others will hold.
The simulation's tests of restarts 9 s apart pass unchanged.

## What it gives

| | |
| --- | --- |
| The control simulation, 12 nodes, one restart, 10 seeds | 3 generations in nine, and 4 in one. The node gained shards in just one of them. |
| The same, with a new node that takes 3 s to read each shard | One switch, after it has read all. A vote that counts unread shards (`ColdSwitch`) is caught. |
| Four real nodes, one killed and started again (`tests/failures/test_returns.py`) | At most four generations, and one takeover, from memory |

**Its gain in freshness has not been measured.** The steps began at 200 MB a worker, and the stalls showed only on machines where new pages are slow to come. Nor was the bad day on one machine run, which needs 28 idle cores.

## What the simulation found

Two seeds of 400 never settled, both in clusters that were never calm. In one only copies were moving, which did not count towards the bound on waiting for calm. Such moves are now common, since owners may switch before them.
In the other the catalog kept changing, and the wait of a join began again each time that the node had to plan it anew.

## The cost

Heirs keep their extra shards until all are read, at 24 MB a second for each worker or more. That is calculated to take up to 50 s at full size, about as long as the steps took.
A new node relieves nobody until all its shards are ready. What the last checkpoint brings may be unread at the switch.

**Not built:** sparing the replacements their fills while an evicted node is about to return. It would leave shards short of copies for up to 10 s longer if the node then died.
