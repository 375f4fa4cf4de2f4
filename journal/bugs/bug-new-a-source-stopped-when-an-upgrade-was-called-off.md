# A source stopped when an upgrade was called off

**Found by:** a model that tested the operator's tools from outside.

**Showed as:** Once a new node had run a source with a domain over `citext` or over another domain, a node of the last release stopped that table, saying that its type had changed.

**Cause:** To look through all domains, we had given two stored fields a new meaning.

**Fix:** They have their old meaning again, and the new one has a field of its own.

**Test:** `test_a_domain_is_noted_as_the_last_release_would_so_that_an_upgrade_can_be_called_off` in `tests/connectors/test_postgres_source_ddl.py`. The finder's case, with the real release, passed too.

**Cost:** None.
