# Why did one link go deaf?

We don't know.

## The problem

In [the fourth audit](082-what-did-the-audit-itself-miss.md), at 54b7ceb, a partition of 3 s began just as shards were being handed over. After it, one node's
reads, polls and requests for status to one peer all timed out for 58 s, until a power loss ended it. Those share one
connection. Ticks have their own, so they went on, and the node said that it was ready. Nothing was logged.

We had trusted TCP to say when a link is dead (a user timeout of 6 s, and keepalives). A request that timed out left its link
in place for the next one.

## What we tried

The audit could not bring it back in 107 partitions on one machine and 38 on separate ones, and saw TCP back off for at most
3.5 s in those. We read the outbox, TLS's halves and the server's loop for a lost wake-up or a lock, and found none. A receive
window stuck below one large segment, behind a queue of cancelled handovers, would also fit. That is a guess.

A second reading ruled out two more. A lost wake-up of the writer can't last, since every request tries the socket itself. No frame is left half
read or half written, since reads are cancelled only with their connection, and what is unwritten belongs to the link and not to a request.
It did find [one way to this very symptom](bugs/bug-new-a-link-outlived-its-task.md), a panic of the link's task, which is now mended. But a panic
would have been logged, so it does not explain this case.

## Options

| Option | Why not |
| --- | --- |
| Drop a link when a request times out | A slow handler would end every stream beside it. |
| Drop it when no bytes arrive | A link that is busy with answers for which nobody waits any longer would stay. |
| **Ping when requests wait in silence, and drop it if for 6 s nobody who waits gets an answer** (b508773) | Chosen. |

The ping is a call to a name that nobody serves, which a server refuses at once, so the protocol is unchanged. The link's end is
logged with the bytes that it had not sent, which would tell the two guesses apart. The test stops a link's serving task by hand.
The fault has not come again, so the fix has never met the real thing. It would not help if the calling task itself were stuck.

## Two more waits that were counted apart

The same minute showed requests waiting 18 s: a retry got a whole new timeout just before its deadline. Now it gets what is left,
or 1.5 s (b508773). The next audit found a write that waited 9 s for a failure and then 9.5 s for room on full disks. A wait for
room now counts if the request has also met a failure (73302dd). With [journal 005](005-what-does-a-cluster-owe-while-it-limps.md)
and [006](006-how-much-history-does-a-storm-of-failures-keep.md), the 15 s have now been missed again and again by adding up
the wrong waits. One plain deadline for every request that has met a failure would be harder to get wrong, and is what we would try next.
