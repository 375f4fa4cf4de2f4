# A default was read again as another type

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** After `BOOLEAN DEFAULT 'f'` became `TEXT`, old rows had `false` and new ones `f`. A timestamp's default lost its offset.

**Cause:** A default is kept as text, and a quoted literal takes its column's type.

**Fix:** The change of type gives the literal its old type.

A model that attacked our first try found a decimal rounded to its old scale, which is now left out.

**Test:** `test_a_default_keeps_its_value_when_its_column_gets_another_type` in `tests/schemas/test_altered_rows.py`.

**Cost:** As in PostgreSQL, the statement fails if that type can't be assigned to the new one.
