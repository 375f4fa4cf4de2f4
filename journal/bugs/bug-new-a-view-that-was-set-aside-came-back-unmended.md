# A view that was set aside comes back unmended

**Found by:** a model that tested the last fixes from outside.

**Showed as:** A view that names a renamed enum label through another view or a function is set aside. It comes back empty, with no error, once that other one gets a new version for any reason, or once one of two is mended.

**Cause:** `is_unmended` in `sql/src/catalog/following.rs` takes any newer version for a mend, and only one such input is remembered.

**Fix:** None yet. The view should be judged anew by what it names.

**Test:** `tests/known_bugs/test_revived_views.py`, which is expected to fail.

**Cost:** None.
