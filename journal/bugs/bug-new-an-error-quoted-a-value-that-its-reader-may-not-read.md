# An error quoted a value that its reader may not read

**Found by:** a model that tested rights and limits from outside.

**Showed as:** A user who could read only a view of sums saw a row's text in `invalid input syntax`. A cast in a query of a plain view quoted rows that the view hides.

**Cause:** Only an error's detail was kept from such a user, and only for materialized views.

**Fix:** A statement marks its errors with the relations that it reads only through views. `Frontend::with_failing_row` replaces the message, and keeps the SQLSTATE, unless the caller may read those. Flight SQL's writes now pass through it too. Whether a condition fails at all can still tell of rows that a plain view hides, as in PostgreSQL.

**Test:** `test_a_views_error_quotes_a_value_only_to_those_who_may_read_its_tables` in `tests/security/test_ways_past_rights.py`.

**Cost:** Such a user is not told why its own expression fails in a query of a plain view.
