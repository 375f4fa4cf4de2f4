# A write's error quoted a table that its user may not read

**Found by:** a model that read the first fix of rights and tested it from outside.

**Showed as:** With only `UPDATE` or `INSERT`, a duplicate key, a generated column or a cast gave stored values away.

**Cause:** Only what a statement read through views was hidden, and only in errors of its query.

**Fix:** All errors of a write are marked, with all that it reads without needing `SELECT`.

**Test:** `test_a_write_quotes_no_stored_value_to_a_user_who_may_not_read_its_table` in `tests/security/test_hidden_values.py`.

**Cost:** Such a user gets the SQLSTATE, but not the constraint's name.
