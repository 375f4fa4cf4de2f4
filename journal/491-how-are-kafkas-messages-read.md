# How are Kafka's messages read?

## The problem

Three formats and three envelopes must give the same rows as a file would, reject one bad message without its neighbours, and reach 300,000 messages a second for each core.

## The options

| | | |
| --- | --- | --- |
| Arrow's JSON reader, typed | Not built | It has its own rules for numbers, dates and times, and one bad message spoils its whole batch. |
| **Text for each column, converted by the table** | Built | The loader's path, so the rules are written once. Syntax errors are found message by message. If the table refuses a batch, halving finds the culprits. |
| Avro straight into columns | Not built | It would be faster, but need envelopes, keys and nested values a second time. |
| **Avro translated to JSON** | Built | Arrow's JSON writer turns NaN into null and has no unions, so some types are printed by our own code. |

Each partition has its own position, so its owner can change without any other's. We never join a consumer group: its rebalancing would be a second failure detector, and its offsets a second truth.

## The numbers

`python -m benchmarks.kafka --nodes 2 --workers 1 --messages 3000000`, on four cores of a busy machine, which the broker shared. Messages for each second of the nodes' CPU, with Larchmont's views, in three runs:

| Envelope | | | |
| --- | --- | --- | --- |
| `none` | 338,000 | 359,000 | 334,000 |
| `upsert` | 371,000 | 322,000 | 304,000 |

With two copies that came to 590,000 to 840,000 messages a second, as recorded at 3288dcd5.

The first build gave 273,000 to 312,000 and 258,000 to 362,000, with one and two million messages and other changes in between. So no gain is claimed for either change below.

| Share of the CPU | First build | Last |
| --- | --- | --- |
| librdkafka's thread for the broker | 39% | 31% |
| Taking messages from it | 15% | 15% |
| Decoding and checking | 25% | 29% |
| Workers and replication | 20% | 24% |

- Integers were parsed as decimals of 128 bits, and then cast. They are now parsed as they are, which removes two divisions that had 1.2% of the samples.
- Looking at the clock had 3.7%. Polling without a deadline first left it at 3.9%, since the library looks anyway. That stayed only because it fills batches when there is a backlog.

Nearly half goes to the client library, which allocates and locks for each message. Its batch call would need `unsafe`, and a fetcher of our own would have to know aborted transactions. Neither was tried. Part of that half is the test
broker's: it sends a whole partition in one answer, which costs page faults, and answers an empty fetch at once, so the library spins.

## What failed

- At three million messages the source never moved. The broker's answer was 118 MB, above the library's limit of 100 MB, whatever size had been asked for. The limit is now 1 GB.
- That showed a fault of ours: each new attempt cleared the last one's error and lag, so a source that had been stuck for minutes showed a lag of 700 ms. An attempt now reports nothing until it has read something, or has found that there is nothing.
- Checksums were verified at first. librdkafka's mock cluster gives the marks that end transactions a checksum of zero, so no sink could resume there. We made `check_crcs` an option, and turned it off by default. That was wrong:
  to suit a test's broker, every user gave up noticing damage that still parses, for under 1% of the CPU's samples. It is on again, and only the test that uses the mock turns it off.
- We meant to guess whether Debezium's `"1234"` is text or base64. It is both, for 1234 and for -2658824, so it is refused until an option says.
