# A view was committed over another column

**Found by:** a model that tested transactions and SQL from outside.

**Showed as:** A transaction created a view and checked it. Another swapped two columns' names, and the view was committed over the wrong one.

**Cause:** A commit runs its statements again by their names, and a footprint had only what a statement changes.

**Fix:** It also has what a new view's names stand for, and the view's columns. The commit fails if those differ.

**Test:** `test_a_view_is_committed_only_as_its_transaction_saw_it` in `tests/schemas/test_creates.py`.

**Cost:** Such a commit gets 40001, also if a column that the view does not use was dropped or renamed.
