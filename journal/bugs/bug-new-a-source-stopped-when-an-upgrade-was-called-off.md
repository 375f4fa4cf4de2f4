# A source stopped when an upgrade was called off

**Found by:** a model that tested the operator's tools from outside.

**Showed as:** Once a new node had run a source with a domain over `citext` or over another domain, a node of the last release stopped that table, saying that its type had changed.

**Cause:** To look through all domains, we had given two stored fields a new meaning.

**Fix:** They have their old meaning again, and the new one has a field of its own.

**Test:** Removed with its subject, since earlier releases refuse folders of format 4. `a_domain_over_an_array_of_enums_is_the_same_type_as_earlier_releases_stored` checks that what they stored is read.

**Cost:** None.
