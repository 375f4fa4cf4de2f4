# A view stayed empty after its huge row was deleted

**Showed as:** A view that one huge row had emptied came back only five minutes later, though the row had been deleted. That is the longest wait
that the documents allow, but there was room.

**Cause:** A view was tried again early only if a table had lost an eighth of its rows, or the worker an eighth of its bytes. One row among many is neither.

**Fix:** The retraction of a huge row from one of its tables is a reason too. It stays one for 10 s, since the row takes room until it is merged away.
A small row that *makes* a huge text can't be told from others, so its view may still take five minutes.

**Test:** `crates/dataflow/tests/work.rs`, `an_emptied_view_returns_soon_after_its_huge_row_is_deleted_however_much_else_there_is`.

**Cost:** A view that can't fit is tried up to once a minute while huge rows of its tables keep changing.
