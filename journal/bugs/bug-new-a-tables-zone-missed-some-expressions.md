# A table's time zone missed some of its expressions

**Found by:** a model that tested backups from outside, a model that read the code for rules that are written twice, and a model that tested expiry from outside.

**Showed as:** Rows expired up to 14 hours early, after a column became a `TIMESTAMP`, when an `ALTER` named a zone, or by a generated column. A default that was set in Tokyo moved a table's generated columns and its domains' checks there, so a restore changed or refused rows. A domain's literal was read in UTC. A materialized view cut days in UTC once the view below it was replaced.

**Cause:** A second walk over a table's expressions chose its zone. It left out generated columns and domains, and at an `ALTER` looked only at new texts. Domains had no zone.

**Fix:** Planning and the choice of the zone share one walk (`catalog/create/expressions.rs`), which says which parts depend on the zone. `ALTER` compares those before and after. A domain's literals are saved with their offsets. A materialized view of a plain view always keeps its creator's zone.

**Test:** `test_local_times_do_not_expire_early` in `tests/schemas/test_definitions.py`, and the three tests before it.

**Cost:** An `ALTER` that needs another zone than the table's generated columns have is now refused. Tables that exist keep their zone, even if it was chosen wrongly.
