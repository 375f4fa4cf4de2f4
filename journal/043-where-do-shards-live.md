# Where do shards live, and how do they move?

## The problem

Four things pull against each other. A node should send its copies to few others, since each is a link and a frame in
every tick. A dead node's shards should spread widely, since ticks wait while their heirs load and rebuild them. A
change of members should move little data. And a worker's shards should be contiguous, so that a sorted batch is cut
into few pieces.

## The options

Only the last was built; the figures for the others are calculated.

| | Nodes that back one node | A dead node's heirs each gain | Shards that move when 128 nodes become 129 |
| --- | --- | --- | --- |
| Mirror groups | 2 | half of its shards | none: nodes must come in groups |
| Rendezvous hashing, 8 shards a node | about 15 | at least 1/8, unevenly | 1/129, with shares uneven by chance |
| Cut the places afresh for every membership | 8 | 1/8 | half |
| **Neighbourhoods on a ring, and greedy moves** | 8 | 1/8 | 7 of 1,024, with 16 copies to fill |

Nodes stand in a ring that takes one from each machine in turn, and a node's next eight on other machines back its shards
in equal shares. A worker starts with 8 to 14 shards, a multiple of its number of neighbours. Shards are halved as the
cluster grows, and never joined again.

From `cargo test -p control placement -- --nocapture`, at 04bfda8: after one death the busiest heir owns 1.5 times what
it did with 3 nodes, 1.333 with 4, 1.143 with 8 and 1.125 with 128, which is the even share each time. After random growth
and losses no worker owns more than 1.14 times the mean.

## Moves

A node that joins first fills its copies in the background. Switching owners then stops ticks while the new owner loads
and rebuilds. Switching a whole share at once would put on one worker what a failure spreads over eight, so shards switch
in steps: one shard for each worker first, and then as many as should fit in 1.5 s, with a rest of twice the last pause.
In the real runs of journal 042, a returning node took three or four steps, 1 to 3.5 s apart.
[Journal 145](145-how-should-a-shard-move.md) has since replaced the loading and rebuilding, and shortened the steps.

## Never giving up on data

A node that stops being a copy is remembered as a *former holder* until the shard's copies are whole again. With two
copies, A may be evicted and B destroyed before C is filled; A's old data and C's new log still make a whole shard.
When no whole copy is within reach, the coordinator names the shards and waits. After 5 s it lets a new owner try to piece
them together, if any holder is there, and no tick commits until that has succeeded.

## The cost

A cluster that shrinks keeps its narrow shards. Shares are equal in places, not in bytes or work. A move waits until all
its copies are filled, so one full disk holds up every switch.
