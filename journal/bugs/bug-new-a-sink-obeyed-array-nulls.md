# A sink obeyed its server's `array_nulls`

**Found by:** a model that tested connectors from outside.

**Showed as:** In a database with `array_nulls = off`, a NULL in an array became the text `NULL`.

**Cause:** That setting was not among those that every connection overrides.

**Fix:** It is.

**Test:** `test_nulls_are_delivered_whatever_the_server_and_its_domains_say_of_them` in `tests/connectors/test_postgres_sink.py`.

**Cost:** None.
