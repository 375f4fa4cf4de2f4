# A lookup kept another schema's types

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** After `SET search_path`, an unprepared lookup with a parameter found no row if the two schemas' keys had different types, or failed for good if their columns differed.

**Cause:** A connection remembers what an equal `Parse` gave while the catalog is the same. The search path also settles a statement's types.

**Fix:** It must have the same search path and time zone too.

**Test:** `test_a_lookup_that_is_sent_again_has_the_types_of_the_present_search_path` in `tests/queries/test_lookups.py`.

**Cost:** A connection that changes its path parses such a lookup again.
