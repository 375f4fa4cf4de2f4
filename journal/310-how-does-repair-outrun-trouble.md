# How does repair outrun trouble?

## The problem

At c356bd0 a lone failure was repaired in 2 to 5 s. But on 64 machines, after three slow spells and a restart, copies were short
for 650 s. On one machine with 20 nodes that restart 9 s apart, they were short for two minutes, some shards fell to one whole copy,
no shard moved back for 140 s, and disks swelled to 3 or 4 times their calm size. Reading the code gave these causes:

| Cause | Now |
| --- | --- |
| A node filled one shard at a time, in order of key hash, rested as long as it worked, and began again in each generation | Fewest whole copies first, two at once for each worker. Only moves rest. A fill outlives generations. |
| A returning node was dealt shards with no regard to its disk | It says which ranges it has bases of, and gets those. A move that has begun keeps its goal. |
| A node that had just arrived backed the fewest shards, so it got every vacancy | Each node has a quota of a repair's fills, and the rest go to other neighbours |
| A replica skipped an increment whose parent it lacked. So it pinned the log, and could count as whole without the last checkpoint. | It takes every increment, and is first listed as whole only with a chain that reaches the checkpoint |
| No shard switched until all were filled | Those that are filled switch after a checkpoint, if they are half and nothing is short, or else after 10 s |
| One checkpoint could rewrite every chain | Bases that can wait are capped at a fifth of the chains' size |

## What each gave

The control simulation has 12 nodes with 48 replicas each, and a fetch takes 0.5 s. Its filling is a model, so it measures
placement and switching, not the node's own order of work. The figure is the longest time for which any shard was short.

| Troubles | Option | Short for |
| --- | --- | --- |
| A pause, a restart and a loss of three neighbours within 6 s; 12 seeds | Without the quota | 6.4 to 21.9 s |
| | With it | 6.4 to 18.9 s |
| Restarts 9 s apart, each away for 3 s; 10 seeds | As built | 4.8 to 5.9 s, with never fewer than two whole copies |
| Restarts 6 s apart, and loading takes 1.5 s; 5 seeds | Filled shards also switch when a node is let in (5539d91) | 54 to 72 s |
| | Half of them switch even during a repair | 10.5 to 22.7 s |
| | Switches wait for the repair, as built | 10.5 to 11.3 s |

Switching in an arrival's generation looked free, since that generation comes anyway. That guess was wrong: it lengthens the pause just when the
returning node needs ticks to become whole, and as many shards were left moving.

In placement alone, rolling restarts of 4, 8, 20 and 64 nodes gave no returning node a replica that it did not already have. At first
a begun move beat a returning node's claim to its own range, which put a hot key on a node that had no room for it. Now moves that lead to
the range which a node would own in a new cluster come first.

## Real nodes

14 nodes of four workers, each pinned to a core, with three copies: a stutter, a pause, ten restarts 9 s apart, and two lost disks. Compilers
shared the 32 cores, so the load average is given. One run each, of a build from before the views' tails and the last rule for switches.
c356bd0 was not run at these sizes, and the node's own changes were not measured apart. The answers were right in both.

| Parcels, and updates a second, for each node | Load average | Short for | Peak disk over calm | Views computed from tables |
| --- | --- | --- | --- | --- |
| 1 million, 10,000 | 97 to 112 | 3 s | 2.0 | 0 |
| 2 million, 20,000 | 132 to 181 | 61 s | 3.8 | 4, once |

## What still sets the pace

In the second run a takeover took 3 to 10 s, so generations ended almost as soon as their ticks began. One checkpoint stayed
under way for over 50 s, until workers let go of the history. A replica that has missed ticks becomes whole only with a checkpoint
that begins after its return, so repair stopped too. Copying the missed stretch of the log from another replica would end that
dependence. It has not been tried: the log takes ticks only in order, and only of the current generation.

Bans, probation and a disk's refusals each had their own doubling. They now share `control::backoff`, with the same lengths.
