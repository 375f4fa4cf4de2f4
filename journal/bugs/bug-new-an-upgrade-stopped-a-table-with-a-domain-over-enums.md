# An upgrade stopped a table with a domain over enums

**Found by:** a model that attacked the fixes of connectors.

**Showed as:** A source's table of the last release stopped at the upgrade if a domain was over an array of enums, or over another domain over one.

**Cause:** That release saw no enum there, and made the column text. To find one counted as a change of type.

**Fix:** The column stays text, and its labels are watched from then on. They are stored under a name that the last release passes over, so an upgrade can still be called off.

**Test:** `a_domain_over_an_array_of_enums_is_the_same_type_as_earlier_releases_stored` in `crates/connectors/src/postgres/source/drift.rs`.

**Cost:** None.
