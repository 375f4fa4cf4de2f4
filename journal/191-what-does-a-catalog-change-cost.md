# What does a change of the catalog cost, and what if a view kills every node?

## The problem

At f0d07c3 each change put the whole catalog in the consensus log, whose last 2,500 entries are in memory. A thousand empty
tables filled nodes of 512 MiB, and so did a reader who changed its own password 1,500 times. Every commit also serialised
the whole ledger as its reply, and a `DROP` planned every view again. And since every node plans and computes every view
at every start, one that crashed a node crashed them all, for good.

## Edits

The catalog is now named entries, and a change is the entries that it writes. The log's reply is a count: the coordinator
applies each command to a ledger of its own, and starts over if the counts differ. A node plans only new relations, and the
plan is cut to what the remaining ones need. So it does not depend on the order of past changes, which a test compares with
a fresh node's. Cloning the maps is still linear in pointers; persistent maps were not worth a dependency at 10,000 relations.

`CREATE` waited 250 ms because a view joins the tick only in a tick. The statement now asks for one.

## Setting a view aside

| How to tell that a view is to blame | |
| --- | --- |
| Count unclean starts | An operator's `kill -9` looks the same, and so does every fault test. |
| Write a marker before each piece of work | A write for each step, and the same confusion. |
| **Have the dying thread say what it was doing** | Chosen. |

A panic in a worker, a stack overflow and a failed allocation all abort on their own thread. The handler appends the relation
that this thread was working on to a file, as the driver does for a worker that is stuck. Nodes repeat their last hour's
records to the coordinator, and two for one view put it in the next generation's record. That is the one committed source
from which every node leaves it out of the plan.

What it misses: a process that the kernel kills for its memory says nothing. An arrangement that two views share is blamed on
the older, so the younger takes two more failures.
