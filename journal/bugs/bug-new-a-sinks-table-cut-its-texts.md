# A sink's table cut its texts

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** A text with a time of day went into a `date`, an offset into a `timestamp`, and blanks into a `varchar(3)`. Each lost a part. `NUMERIC(78, 0)` and `INTERVAL(3)` were refused by columns of the very same type.

**Cause:** [The check](bug-new-a-sinks-table-rounded-its-values.md) assumed that PostgreSQL refuses a text which does not fit. It also misread two kinds of modifiers.

**Fix:** PostgreSQL reads each such text as the widest type of its kind too, and the sink waits at one that differs. Comparing the texts would have refused every other spelling, such as ISO's `T`.
A model that attacked this found that retractions were checked too, so a value which the last release had cut could never be deleted. Only new rows are checked now. That case needs the last release's program, and has no test here.

**Test:** `test_a_text_may_be_spelled_anew_by_its_column_but_not_cut` and the two before it, in `tests/connectors/test_postgres_sink.py`.

**Cost:** Such texts are sent twice. A sink that has been cutting them now waits until a view casts them.
