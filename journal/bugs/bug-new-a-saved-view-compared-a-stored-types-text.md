# A saved view compared a stored type's text

**Showed as:** After an upgrade or a restore, a view of 7f0a0307 with `fee > '$50'` still had the row of $9. So did a new query of a saved view that passed the column on.

**Cause:** Only new definitions were bound with the types that texts stand for.

**Fix:** Such a view can't be read, and says how to mend it. See [921](../921-what-becomes-of-a-saved-view-that-goes-by-a-text.md).

**Test:** `test_a_saved_view_that_goes_by_a_stored_types_text_fails_alone_until_it_is_created_again` in `tests/connectors/test_postgres_source_types.py`.

**Cost:** Each node binds each view over such columns once more.
