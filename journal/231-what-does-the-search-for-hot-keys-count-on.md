# What does the search for hot keys count on?

A key's recent work is read from the last second's batches in its spine. A test that inserts and retracts the same 10,000
rows by turns, with no history held, began to fail, and 164adad made it hold a second of history.

That hid the cause. The spine now cancels each pair of batches at once: it held 10,000 or 20,000 updates at every tick, and
the key was never spread. The likely reason is the better estimate of garbage in
[190](190-how-does-compaction-catch-up-under-a-stream.md). The search had always relied on its caller to hold history, and
nothing said so. Nodes keep three seconds for subscribers, so they were not affected.

| | |
| --- | --- |
| Hold `since` back by a second | Tried. `since` is the caller's to decide, and a test of holds says so. |
| Count each key's updates as they arrive | A second measure, since a key may fill a chunk only once batches have merged. |
| **Have merges leave the last second's times alone** | Chosen, for arrangements that may be spread. `since` is unchanged. |

The test has its first workload again, and the one that holds history is kept beside it.
