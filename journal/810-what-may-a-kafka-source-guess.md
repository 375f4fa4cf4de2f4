# What may a Kafka source guess?

Nothing. What a message can't say is declared in the source's options, or the source stops before that message, and its error has the statement to run.

## The problem

Three known issues, and four cases that a model found from outside, had one cause: the source inferred what it could have asked for.

| It inferred | From | And was wrong when |
| --- | --- | --- |
| A count's unit, a decimal's scale | The type of our column, and the defaults of Debezium for PostgreSQL | MySQL sent a `TIME(3)` in microseconds: 45 s became 12:30. |
| That a NULL array was a true one | An estimate of the upstream row's size, the row that we held, and digests of 100,000 events | The long value was in a column that we left out, or we lacked the row. Repeats stopped it for nothing. |
| That a message's key named its row | Nothing | The key was `Struct{id=p7}`, so its deletion missed. |
| That an object was a row | Nothing | It was Connect's wrapper, and became a row of NULLs. |
| That a key stayed in its partition | Nothing | The topic grew. |
| That deletions were kept for a day | Kafka's default, if the topic's settings were hidden | They were kept for less. This one was read in the manual, and not seen. |

## The options

**When to refuse.** `CREATE SOURCE` can't know whether messages will have schemas, and with Debezium's defaults they do, and say nearly everything. To refuse a `TIME` or an `INTEGER[]` there would make most users
declare what their messages already say. So the first message that needs a declaration stops the source. Saved sources then need no rule of their own, and `ALTER SOURCE ... SET` and `RESUME` keep their rows and views.
The cost is that the stop may come long after the source was made.

**`on_error = 'skip'` does not cover it.** A missing declaration rejects all messages alike, so a saved source that skips would have dropped its whole topic after the upgrade. A count in a plain JSON column of times is the exception: there times are text, so it is an ordinary bad message. [That exception was wrong](910-what-did-real-debezium-show-of-the-declarations.md), and is gone.

**Units.** We could have chosen by the event's `source.connector`. That is a larger table of the same guess, and `time.precision.mode` changes it unseen. The error lists the choices, and suggests none, since a suggestion would be pasted.

**Intervals.** We thought of accepting a count of under a day, which surely has no months. It may: `1 mon -30 days` arrives as 10.5 hours. So every one needs a declaration, even with a schema.

**Arrays.** To look up our own row, and accept NULL after NULL, would refuse less. But that is the lookup that we wanted rid of, and it fails for repeats and absent rows. The schema does help: it tells `INTEGER[]`, which has a placeholder, from `SMALLINT[]`, which has none,
so the captured messages with Debezium's defaults need no option. An old row can't prove `REPLICA IDENTITY FULL`, since an index as identity gives one too, but its absence disproves it. So that declaration is checked as far as it can be.
A change of key is judged at its insertion, which has the values. Its deletion has by then been applied.

**Keys.** Texts that are equal agree. Otherwise the key is converted as a deletion just before its row, and the table's own identity compares the two, so `007` is 7, and `1.5` is `1.50`.

**Partitions.** To read the old partitions to their ends first is right only if the number is multiplied. Otherwise keys move between old partitions too. For the same reason a survey once a second is too late, so a source that replaces rows asks the broker for the number after each read, before it uses it.
To check each key against the producers' hash would also find a topic that grew before the source was made, but clients have several hashes, and may choose partitions themselves.

**Marks.** Avro had its own copy of Debezium's names, for times only, and JSON's were read only in one envelope. An Avro schema is now turned into one of Connect's, and one table of marks serves all.

## The cost

`crates/connectors/src/kafka` went from 4,433 lines to 4,379. We had expected more: `long_arrays.rs` and what fed it were about 330, and the declarations, the comparison of keys and the wrapper took most of that back. The first form was larger than the old code, at 4,556.
Speed was not measured. An upsert's key is now always parsed, and each read costs one more request. An update with a NULL array no longer waits for a tick and a lookup.

**Not detected:** a key in two partitions for a reason that lies before the source's creation, or in the producer. Only to store each key's partition would tell. Nor is a NULL array doubted once a transformation has taken Debezium's envelope off, since an update then looks like any row.
