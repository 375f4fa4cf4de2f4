# An upgrade marked every serial key

**Found by:** a model that compared a cluster's definitions before and after its upgrade from 7f0a0307.

**Showed as:** A `SERIAL PRIMARY KEY` came out of an upgrade or a restore with `HAD OTHER DEFAULT`, though nobody had altered it. Its table was scanned for that.

**Cause:** A key from a sequence has a rule of its own for retractions, and so does not count as a default that varies. The check took it for a constant, which no row held.

**Fix:** A default that calls a sequence is never in doubt.

**Test:** `test_a_key_from_a_sequence_is_not_taken_for_an_altered_default` in `tests/upgrades/test_defaults_before_the_upgrade.py`.

**Cost:** None.
