# A dump's sequence was behind its rows

**Found by:** a model that tested dumps from outside.

**Showed as:** `TRUNCATE ... RESTART IDENTITY` ran during a dump. After its restore, new rows got the ids of old ones.

**Cause:** Sequences were read at the dump's end, as if they only advanced.

**Fix:** They are read just after the dump's time is taken. If a user has set any of them between just before and just after, the dump takes another time.

**Test:** `test_a_dump_has_no_sequence_behind_its_rows`.

**Cost:** Three more requests.
