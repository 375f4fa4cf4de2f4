# Who waits longest after a failure?

## The questions for 64 machines

[Entry 650](650-what-do-planned-changes-cost-at-full-size.md) left open why a lost machine cost 3.4 to 9.2 s. Its records show that the lost machine's own producers waited 1.4 to 2.9 s longer than all others, as they
needed four or five ticks to start again. Ticks on one machine are too short to show that. Does that wait go if they need two, and what is left then?

That run found one machine with hardly any idle time in all of its 18 minutes, and never shed. Is the day fresh once such a machine is? Only a crowded host makes one, so that takes a second run.

## The lost machine's producers

They are one in 64, which is enough to set both the worst freshness and the p99. On its new node such a producer waited for the first commit to learn the catalog, then for a tick to carry its claim, then for that to commit, then for
a confirmed read of its record, and then for a tick to carry its batches. The first ticks after a failure are the longest, as they carry the backlog.

| Option | |
| --- | --- |
| Claim without waiting for the catalog, and read the record while the claim commits | By the old records, two ticks sooner, and still two behind the others. |
| Leave the first tick empty, so that claims commit quickly | Everybody would wait about 200 ms for the few. |
| Write before the claim commits, and end the stream if its tick is discarded | A join or a move would then fail a stream that had just begun. |
| **Write before the claim commits, and make it again if its tick is discarded** | Later ticks can't commit without the claim's. The stream goes on if the record is still the same. |

Only the last was built (`node::write::claim`). A subscriber that resumes during a recovery likewise goes by the catalog that the generation began with.

| After each of three lost machines | Before | First run | Second run |
| --- | --- | --- | --- |
| The longest wait for a tick, beyond the gap in the ticks, s | 1.4, 2.9, 1.7 | 0.2, 0.2, 0.5 | 0.2, 0.0, 0.2 |

We did not measure the subscribers' part by itself.

## A slow machine passed for a busy one

The first run was no fresher for that. We had blamed noisy hosts in general, but minute by minute it was one machine. It had 4 to 19% of its time idle, the median one 48 to 60%, and freshness followed it.
It did the same work as the others in 2 to 2.5 times the CPU time, in the kernel and out of it. The run before had had one like it.

A node that uses half as much CPU again as the median counted as having more work, like the owner of a hot key, and was never blamed. Time that a host steals counts as the thread's own, too, so a machine that lost 85% of its time held ticks for 8 s.

| Option | |
| --- | --- |
| Time a fixed computation on each node | It would tell the two apart directly. But we don't know that a small loop slows as much as the real work does. |
| Size shards by speed | The better cure, since a machine that is shed looks well when idle, and returns. Not built. |
| **Blame a machine that alone has no idle time, if other processes take 20 points more of it than of the median one** | On a crowded host the network's work is slower too. On a hot key's machine it is not. |

With it came two smaller changes. A machine short of cores that has stopped the ticks goes after one second of blame, as a failing disk does. And a generation's first tick can now be late: lateness used to begin at its commit.
In the second run, machines were shed for their cores five times after the load was in, and one of them three times. We did not try the changes apart.

## The two runs

[The page on scale](../docs/results.md) has their figures. Every answer was right in both.

| | First, 1dc6a68 | Second, with the shedding |
| --- | --- | --- |
| Time in which a host took a quarter of a machine or more | 5.7% | 0.8% |
| Worst freshness in the minute of each trouble, s | 2.2, 4.4, 4.7, 5.4, 3.1, 6.9, 6.5 | 1.4, 1.8, 6.1, 1.7, 2.9, 2.8, 3.0 |
| Minutes of 18 whose p99 passed 2 s | 11 | 5 |
| Longest time short of copies after a trouble, s | 70 | 32 |

**The second run's hosts were much quieter, so this does not show what the shedding gained.** Entry 650's quiet run, with neither change, lost a machine for 2.4 to 3.0 s too.

## What is left

- **A lost machine** costs 1.8 to 1.9 s from the last tick to the next, of which over a second is the wait to be sure, and 0.8 to 1.1 s for the first tick to reach every subscriber. A p99 under 2 s needs about 0.2 s less.
- **The slow disk** stopped ticks at once this time, and was shed 3.5 s later. It takes two slow tests to count, and then a second of blame. Dropping that second might shed the last disk to come out of a stall that all shared, so we left it.
- **A starved machine can't be shed** before a generation's first commit, or while it shares shards with one that was just lost. Both are on purpose.
- **The I/O threads took 67%** of one node's CPU, and the workers 32%. No function took over 7%.

## A thousand nodes

We did not run them again. From the code, the subscriber that never catches up is the one to the busiest depot. A node of 900 MiB sorts at most 28 MB for it at a time, and must ask all thousand owners for each such stretch.
Polling in stretches of 16 MB through the relays would be little faster than its changes come, unless several were under way at once. And ticks of 0.9 s would miss the target even then.
