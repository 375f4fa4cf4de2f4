# When is a key too large to spread?

## The problems

All three were seen at f0d07c3.

- Keys were weighed in updates. One of 14 kB rows was spread at its 16,384th row: 230 MB moved in one tick, and nodes of 512 MiB
  passed their limit.
- A row that moves comes to a subscriber's node from two owners, and is added up there. With 200 MB of them the subscription ended.
- A view was taken to be hot in each key that was hot in its input. A view of one row was spread so after a restart, and a
  join then copied 1.5 million rows to each of its pieces.

## The choices

**Keys are weighed in bytes too**, and spread from 4 MiB, while that is cheap. A key can still be large when it is found, in a cluster
that has just grown, say. So a review's note has the least memory that any node can spare, and a key moves only if four times
its size fits. Otherwise it stays, which costs balance and nothing else. Moving a key a slice at a time would lift that limit. We
did not build it: each slice would read the whole key, and a join's guests would have to be shared between spells.

**Moved rows are added up in passes.** When they don't fit, the node gives up half of its range of row hashes, finishes the pass,
and asks again for the rest. Owners can't cancel a move themselves: a row's old count is on one and its new count on another.

**A sample reads the pieces.** It took the input's hot keys on trust because their pieces come last. It now reads them as a
second sample, and keeps only the keys whose rows get through. With many hot keys it may miss some, which a review then finds.
