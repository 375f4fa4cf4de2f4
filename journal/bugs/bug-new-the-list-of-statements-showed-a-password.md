# `pg_stat_activity` showed a password

**Found by:** a model that tested rights and limits from outside.

**Showed as:** The text of a failed `CREATE USER ... IDENTIFIED BY '...'` was listed whole.

**Cause:** Statements are cut after words that a secret may follow, and this one was not among them.

**Fix:** It is.

**Test:** `test_the_list_of_statements_hides_a_password_in_another_systems_syntax` in `tests/security/test_ways_past_rights.py`.

**Cost:** None.
