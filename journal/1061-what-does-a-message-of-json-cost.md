# What does a message of JSON from Kafka cost?

## The problem

Larchmont's job cost nine times as much from a topic of JSON as over Flight, and the aim was four. **That is missed: it is now about a fifth less than it was.**

`python -m benchmarks.kafka --nodes 1 --workers 2` took 2.8 µs of the node's CPU for a message of eight integers, and 3.3 with `envelope = 'upsert'`. Flight takes about 0.4.

| Thread | µs a message, over both envelopes |
| --- | --- |
| Decoding | 1.2, of which `serde_json` had about 0.4 |
| librdkafka's, for the broker | 0.36 |
| Ours that polls it | 0.65 |
| Workers, log and checkpoints | 0.9 |

librdkafka allocates each message, and passes it between two threads under a lock. So with no decoding at all a message would cost 1.9 µs, which is nearly five times Flight's.

## What was done

- **A scanner for the usual parts of an object** (`connectors::format::json::scan`): plain keys, strings without escapes, numbers without exponents, and the three words. It looks at eight bytes at a time.
  Any other value goes to `serde_json`, and so does the whole object if anything is wrong, so errors read as before. A seeded test holds it to that library on 100,000 objects, most of them damaged.
  It takes about 0.19 µs.
- A value that needs no respelling, under the key that the table has in that place, goes straight to its cell.
- A message no longer splits its text to look for Connect's wrapper, or moves two rows that it does not have.

We measured them only together. Thousand messages for each CPU-second, with both builds at once on the same three cores, and every view checked:

| Envelope | Before | After | Gain |
| --- | --- | --- | --- |
| `none` | 464, 390, 390 | 560, 478, 500 | 1.21, 1.23, 1.28 |
| `upsert` | 394, 305, 324 | 429, 393, 416 | 1.09, 1.29, 1.28 |

## What was not

| Option | Why not |
| --- | --- |
| A second decoder, from bytes straight to typed columns | Perhaps 0.3 µs more, with every rule about keys, defaults and envelopes written twice. |
| librdkafka's call for a batch of messages | It would save the clock and some locks, about 0.2 µs. But it bypasses the wrapper's handling of events, and a seek would leave stale messages in the batch. |
| Our own Fetch requests | The only way to the aim. It means our own leaders, epochs, transactions, compression and logins. |
