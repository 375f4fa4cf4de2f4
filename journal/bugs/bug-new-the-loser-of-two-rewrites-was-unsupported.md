# The loser of two rewrites was called unsupported

**Found by:** a model that changed schemas at random under load.

**Showed as:** Of two lone `ALTER`s of one table, one got 0A000.

**Cause:** Its statement was planned again under the staged id before the conflict was looked for.

**Fix:** The conflict is looked for first, and the loser starts over, twice at most.

**Test:** `test_two_rewrites_of_one_table_both_take_effect` in `tests/schemas/test_concurrent_migrations.py`.

**Cost:** The loser copies the table again.
