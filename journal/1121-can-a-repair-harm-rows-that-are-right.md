# Can a repair harm rows that are right?

That of a Kafka source could, in eight ways. It took the topic, read by today's definition, for the truth wherever the topic still had a message. They were found by asking when that is false, and each was then shown on a real broker.

| Before the repair | What it did | Now |
| --- | --- | --- |
| No primary key, retention has taken the start, and a column is added | Doubled every row that the topic still had. The old form could not be verified, so it stayed, and the new form was certain, so it came. | Refused while any row can't be verified |
| `ALTER ... USING kg * 1000` | Put the kilograms back | Refused until that column is dropped |
| A `TIMESTAMP` becomes a `TIMESTAMPTZ` in a session that is not in UTC | Read the old times as UTC, and so moved them | The same |
| `RENAME kg TO net`, and then `ADD kg` | Emptied `net`, and moved its values to the new column | The same |
| The primary key is dropped | Brought back every row that had been replaced | Refused |
| Compaction removes a row's message for the sake of one that was skipped | Deleted the row | The row is counted apart. |
| The primary key has a message's offset or time, and the topic is compacted | Deleted the history that the table had kept | The same |
| Compaction goes by other keys than the primary key | Put a row back to an earlier message | Refused |

`CHECK` still compares in all these cases, and a notice says why a row that differs may be right. It also left out of every count a key that two partitions had and the table lacked. That now counts as not verified.

## What was weighed

None of these was built.

- **To apply each `USING` to the messages from before it.** That needs every past definition and the offsets at which it ended, and nothing says when a producer changed its unit.
- **To pair rows without a key by their old columns.** Two equal rows may have come from two messages, of which one is gone. An `offset_column` would tell them apart, and a table that has it in its primary key is repaired already.
- **To refuse after any `ALTER`.** To fill a new column is the main use of a repair. A `USING` that only casts its column to the new type is let through too.

The cost is that a compacted topic without an envelope can't be repaired, even if its keys are in fact the primary key. Nothing checks that they are.

## What is left

A repair reads old messages by today's options. That is how a wrong `encodings` is mended, and it is wrong if the producer has changed its unit instead. Only the operator knows which.
