# What did real Debezium show of the declarations?

That they held with its envelope, and not without it. A model that had not written [them](810-what-may-a-kafka-source-guess.md) checked them on real processes.

## What was tried

Debezium 3.7.1 followed seven tables of PostgreSQL 15 through a snapshot, an update, a deletion and a change of key. Sources read its messages with `on_error = 'skip'`, and were compared with PostgreSQL.

| Messages | Before | After |
| --- | --- | --- |
| Its defaults | No declaration was needed. | The same |
| No schemas | They stopped until they were declared. One table's columns [could not be named](bugs/bug-new-encodings-could-not-name-every-column.md). | All can be declared. |
| No envelope | A table with a column `payload` [kept its deleted rows](bugs/bug-new-a-null-value-did-not-delete-its-row.md). | No declaration is needed. |
| Neither | No table was right. Three were [skipped whole](bugs/bug-new-a-kafka-source-skipped-what-it-should-have-asked-about.md), and the others lost their deletions. | They stop until they are declared, but for JSON, below. |

Handwritten messages had missed these, since their deletions were empty values.

**Growth.** A topic went from 3 partitions to 5 under load, while three nodes ran, were paused, or lost one. Each time the source stopped with no message from after the change, and was right once each key had been sent again.

**The request after each read.** One of three brokers was killed, and then paused, under an upsert source and one without a key. Their longest standstills were 4.3 s and 4.3 s, and then 4.1 s and 4.0 s, with a session timeout of 4 s.
That is one run. By the code, a broker that dies between a fetch and the request costs up to 10 s and a restart of the task. Throughput was not measured.

## The choices

**A count in plain JSON stops the source, even if it skips.** It had been an ordinary bad message, so a saved source with seconds in an `INTERVAL` would have dropped its topic after the upgrade. One rule for all envelopes needs a way to say that the count is a mistake, which is the encoding `text`.

**In plain JSON, only what could be base64 is doubted,** and not if it is a decimal's digits. To doubt `"1234"` would stop every producer that writes decimals as strings. The cost is that a base64 decimal of digits alone is misread, if it comes before any other.

**A string in a `JSONB` column stays a string,** since that is what plain JSON says. Debezium with neither envelope nor schemas means a document by it, which `text` declares. Nothing prompts for that.

## What no reader can mend

- By default Connect's converter sends a column's `DEFAULT` in place of NULL: 7 arrived for a NULL in `INT DEFAULT 7`. `replace.null.with.default=false` ended that. To stop at each value that equals its default would stop most tables, so the manual names the setting.
- Debezium drops the zeros at the end of a `NUMERIC` without a scale, so 4.50 is 4.5.

## The cost

`crates/connectors/src/kafka` went from 4,379 lines to 4364. Avro's times and JSON's are printed by one function, and a source notes what it lacks as a sink does.
