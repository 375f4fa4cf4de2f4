# `BETWEEN SYMMETRIC -1` changed its meaning at the upgrade

**Found by:** a model that tested the operator's tools from outside.

**Showed as:** A view of 8e0aceb0 with those words lost rows, if its table had a column called `symmetric`.

**Cause:** 7f0a0307 read the column there, and 8e0aceb0 the keyword. The binder took every saved definition for one of the former.

**Fix:** Such a view can't be read until it is replaced, and its error says how. A table's rule keeps the meaning of its version.

**Test:** `test_a_column_called_symmetric_is_not_guessed_at_in_what_was_saved_or_in_what_is_new` in `tests/queries/test_rare_forms.py`.

**Cost:** A step in the changelog.
