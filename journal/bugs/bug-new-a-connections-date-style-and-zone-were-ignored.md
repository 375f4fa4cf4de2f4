# A connection's date style and time zone were ignored

**Showed as:** With `PGDATESTYLE='ISO, DMY'` a connection was let in, and `01/02/2024` was read as 2 January. `PGTZ`, `-c TimeZone` and
`-c standard_conforming_strings=off` were passed over too, though `SET` refuses them all.

**Cause:** Since drivers send settings unasked, any that could not be had while connecting was passed over.

**Fix:** These three, which change what a literal means, refuse the connection by name. The parameter that is spelled `TimeZone` is still
passed over, since JDBC always sends its machine's zone in it. At first the refusal also hit other spellings of what holds, such as
`GMT+0`, `UCT` and `standard_conforming_strings=1`. These are accepted, by `SET` too, as are `SET TIME ZONE DEFAULT` and `LOCAL`.

**Test:** `tests/clients/test_postgres.py`, `test_a_connection_that_asks_for_literals_to_be_read_otherwise_is_refused` and
`test_a_connection_may_spell_the_settings_that_hold_in_other_ways`.

**Cost:** A client that has such a setting no longer connects, even if it writes every date year first and every time with its offset.
Some tools that capture changes always ask for `ISO, DMY`.
