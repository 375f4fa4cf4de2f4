# A large decimal parameter was out of range

**Showed as:** `SELECT $1` with the decimal `1e30` failed over Flight SQL, and so did a subscription that showed it. A query on the Postgres port answered.

**Cause:** Those two name their columns' types before the rows. The type that was guessed for a decimal has 22 digits before the point, and gave way only to
one with more places.

**Fix:** It gives way to any computed type that it can't hold (`Prepared::schema_for`).

**Test:** `tests/clients/test_ingest.py`, `test_an_answer_has_room_for_a_large_decimal_parameter`, and `tests/clients/test_postgres.py`,
`test_a_subscription_has_room_for_a_large_decimal_parameter`.

**Cost:** Such a column may have fewer places than the prepared statement announced, where those were zeros.
