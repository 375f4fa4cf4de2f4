# A lost temporary sequence's name led to a lasting one

**Found by:** a model that tested sessions under faults from outside.

**Showed as:** After its node had paused for 30 s, a session's `setval` set back the lasting sequence that its temporary one had hidden.

**Cause:** A session whose temporary schema is gone was refused only the names of relations.

**Fix:** It is refused those of sequences and types too.

**Test:** `no_name_leads_past_a_temporary_schema_that_has_been_dropped` in `crates/sql/tests/sql/catalog.rs`.

**Cost:** None.
