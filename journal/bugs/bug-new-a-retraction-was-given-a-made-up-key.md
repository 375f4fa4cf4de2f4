# A retraction was given a made-up key

**Found by:** a model that tested producers beside migrations from outside.

**Showed as:** After `ADD id UUID PRIMARY KEY DEFAULT gen_random_uuid()`, an older producer's retraction was acknowledged, and its row stayed.

**Cause:** A default that varies was refused for retractions only in tables without a primary key. Here it was drawn, and a key that no row had was deleted.

**Fix:** It is refused whenever the column is in the key, or a part of the key is generated from it. A model that attacked the fix found the same in `deltrie load` and `COPY`, which now share the rule. It covers any random default. An `INSERT` still takes defaults as it always does.

**Test:** `test_no_part_of_a_new_primary_key_is_made_up_for_a_retraction` in `tests/writes/test_producers_beside_migrations.py`, and `test_no_value_is_made_up_for_a_files_retraction` in `tests/loading/test_loading_again.py`.

**Cost:** Such a producer stops until it sends the new column.
