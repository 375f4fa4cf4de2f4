# Where is a subscriber's batch made?

## The problem

On 64 nodes with 1,000 subscribers, the network's threads took two thirds of a node's CPU, much of it in the allocator and in Arrow. Half the subscribers
follow one depot of a view that is spread by parcel, so each gets a row or two from every owner. For each such pair, the owner took the rows, evaluated the filter and built a batch,
and the relay sliced and joined it again. Every owner also went through a tick's changes once for each node or relay that asked.

## What changed

1. **A scan that only picks values is applied on its subscriber's node.** The sieve finds its rows but for collisions of hashes, so owners copy out the rows of all
   such scans at once. The filter still runs, once and not once for each owner. Any other scan runs at the owner, where it may drop most rows.
2. **Answers are ranges of shared batches** until they reach their subscriber.
3. **An owner waits for company,** as a relay does: 0.7 ms for each other member, and 12 ms at most. The tick is being synced meanwhile.

We thought of keeping an owner's sifted changes for the next asker. A tick can be reopened, so that cache would need its own rules. Polls that wait together need none.

## Figures

Four nodes on four cores at 188,000 updates a second, in ns of CPU for an update. One run each, with the three changes together.

| Subscribers | Before | After |
| --- | --- | --- |
| 32 | 2,968 | 2,865 |
| 1,000 | 5,398 | 4,879 |

Four owners show little of it. The work that is gone grew with owners times subscribers, and what remains here is mostly one message to each client.
