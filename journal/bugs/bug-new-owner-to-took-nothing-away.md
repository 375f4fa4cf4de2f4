# OWNER TO took nothing from the old owner

**Found by:** a model that tested rights from outside.

**Showed as:** `ALTER TABLE ... OWNER TO bob` succeeded, and the user who had made the table still read, wrote and dropped it.

**Cause:** It is ignored so that dumps of PostgreSQL load. That was so even for what has an owner.

**Fix:** It is refused for a relation, sequence or type that a user owns, unless it names that user.

**Test:** `test_owner_to_does_not_seem_to_take_anything_from_a_user` in `tests/security/test_ways_past_rights.py`.

**Cost:** A user who is no administrator must load a dump that was made with `--no-owner`.
