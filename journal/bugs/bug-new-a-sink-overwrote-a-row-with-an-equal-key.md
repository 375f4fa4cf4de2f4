# A sink overwrote a row with one whose key was equal there

**Found by:** a model that tested connectors from outside.

**Showed as:** Two rows had the keys `Ada` and `ada`, and the table in PostgreSQL a `citext` with a plain index. After an update of both it had one of them twice, and the sink showed no error.

**Cause:** The sink tells keys apart by their text, and PostgreSQL by `=`. Each row joined both updates and took either, and the count of changed rows was the expected one.
An update of only one changes too many rows, which was already noticed.

**Fix:** Before it applies several updates, the sink asks PostgreSQL whether two have one key. If so it fills the table again, as it does for a wrong count.
To match keys by their text as well would not do: `1` and `01` have the same text in an `integer`.

**Test:** `test_rows_whose_keys_are_equal_only_there_do_not_overwrite_each_other` in `tests/connectors/test_postgres_sink.py`.

**Cost:** PostgreSQL groups each time's updates by key, in a round trip that was made anyway. That was not timed.
