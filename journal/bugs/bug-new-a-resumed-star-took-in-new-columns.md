# A resumed star took in new columns

**Found by:** a model that tested clients and changes of schema from outside. The manual admitted a part of it.

**Showed as:** After `ADD COLUMN`, a resumed `SELECT *`, `TABLE t` or `to_jsonb(t)` retracted rows that it had never given.

**Cause:** A text and a time don't say whether the subscriber began before the column was added. The libraries patched the text, and only for a plain `*`.

**Fix:** The origin says when the text was first bound. Without one, the text is refused if some subscriber has gone on without a column that it would now take in. The first such subscriber notes that in the catalog before it passes the time. To refuse without the note would hit every table that ever had a column added, and to end the subscriber would break the promise that it goes on.

**Test:** `test_whole_rows_that_went_on_without_a_new_column_resume_only_with_their_origin` and the next in `tests/subscriptions/test_resuming.py`.

**Cost:** One more change to the catalog after such an `ALTER`. From then on, a client that resumes that relation with only a time must name its columns.
