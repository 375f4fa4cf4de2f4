# A cluster waited for ever for data that its disks had between them

**Showed as:** Two disks had lost a base but kept its increments, and the third was behind.

**Cause:** The search for a cover went as far as each disk reached, and increments can be joined only at their start.

**Fix:** The search also tries the earlier joins, and its property test knows of increments. See
[281](../281-what-did-the-long-simulation-find.md).

**Test:** `crates/store/src/cover.rs`, `a_cover_is_found_whenever_one_exists_and_has_everything_once`.
