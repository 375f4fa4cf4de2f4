# Can one subscriber delay all others?

## The problem

[Pushed changes](950-how-are-changes-pushed-to-subscribers.md) go in rounds that all subscribers share, so a round's work was to be bounded. An independent check read the code for work outside those bounds, and found three kinds.

1. **Owners decoded every new filter within the round,** with no limit. A list of 50,000 values takes a few tenths of a second, and each new generation decodes all again.
2. **A round's filters took turns with the node's long statements.** Each wait could last 500 ms.
3. **Flight began a subscription on the network's threads, with no budget.** It compiles and encodes the query again there. Nine such subscribers at once silenced their node, which was evicted.
   That one is older than the pushes, and the Postgres port never had it.

## The options

| | |
| --- | --- |
| Decode long filters beside the rounds | Every owner would still decode and keep every list, and its subscriber would fetch meanwhile. Not built |
| Give decoding a time limit, and no more | A long list would never fit, and would be fetched in every round. Not built |
| **Send no filter of over 16 KiB** | Chosen. An interest may always be sent more than it wants. A list's hashes already pick its rows, so owners lose nothing. A long `NOT IN` now brings its node all rows |

Short filters are decoded within the round's 250 ms, and let every row pass until their turn has come. Neither that nor a filter waits for a turn. Flight's subscriptions now give way as the other port's do.

## Figures

Three nodes of one worker, in the tests' build, on three cores of a machine with three to four times as much work as cores. One run each. They are the seconds from a write's acknowledgement until a bystander, which follows another table, had its row.

| Median, and worst | Polls (67a4ac48) | Pushes as they landed | Now |
| --- | --- | --- | --- |
| No other subscriber | 0.01, 0.01 | 0.02, 0.02 | 0.01, 0.03 |
| Twelve begin, each with 50,000 values | 0.00, 0.01 | 0.02, **3.35** | 0.01, 0.06 |
| Then a node joins | 0.00, 1.21 | 0.70, **8.11** | 0.02, 0.21 |
| Then six begin whose filters take milliseconds a row | 0.00, 0.09 | **5.47, 9.83** | 0.47, 0.65 |
| Their node was evicted | yes | yes | no |

The three changes were built together, so what each gains alone was not measured. The middle column's last two rows overlap, as its generations were still changing.

## What is left

- Slow filters still cost every subscriber up to two rounds of 250 ms, for as long as they have rows. They also use up the time of quick filters, whose subscribers then fetch.
- Whenever an interest comes or goes, its view's sieve is sorted again within the round. That grows with all the lists' values. It did not show at 600,000, and was not tried beyond.

## Suspicions that came to nothing

- A panic in a filter would make every owner unfit. It is caught, as any statement's is.
- A streaming producer's pings go unread while its node plans a new catalog. That is so, but a view near the limit for one commit did not make a client leave.
