# Were three stated limits wrong answers?

Two of them, yes. The manual named each, but a user with default settings got a wrong row and no error.

**Connect's default in place of NULL.** [We had judged](910-what-did-real-debezium-show-of-the-declarations.md#what-no-reader-can-mend) that no reader can tell, and that to stop at each value which equals its default would stop most tables.
We tried asking once, as for units: the source stopped at the first value in a nullable column whose schema had a default, until `keeps_nulls = true`.
To wait for a value that equals the default would only have moved the stop to a worse moment. An event without a schema may have a default in any column, so it was doubted if it named a connector.
**That lost, and was taken out.** It stopped nearly every source of Debezium with its defaults, also after an upgrade, and the test of real messages needed the new declaration. Those must simply work.
The NULL is lost in the converter, before the topic, and the source stores what the message says. The manual says how to set the converter.
The next two stops stay, since Debezium with its defaults meets neither: both need its envelope to have been taken off.

**A document within a string.** With neither envelope nor schema, Debezium's `JSONB` arrived as a string, and nothing prompted for `encodings`. A string that is itself JSON now stops the source until its column is declared `text` or `json`. Other strings stay strings.
A row that has Debezium's schema but not its envelope also gets the doubt about NULL arrays that events had.

**What is left.** A row with neither envelope nor schema is plain JSON. Nothing in it shows that Connect wrote it, so its NULL arrays are stored as the message says.

**A paused source beside `now()`.** A PostgreSQL source that had stopped by itself stood still, and one that was paused did not, though its tables are just as old. Now both do, until it has caught up.
That at first ended a subscriber whose table was copied just after a `RESUME`: it waited for a copy only if the source was not behind as well. One of the tests of dead rows showed it. It now waits unless the source has stopped or is reloading.
One that a restore has paused does not: the whole cluster is of that moment, and a trial restore is made to be read. A Kafka source promises a prefix of each partition and no moment, so a pause is only lag.
