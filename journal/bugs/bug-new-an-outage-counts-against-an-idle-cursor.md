# An outage counts against an idle cursor

**Showed as:** A cursor on a view had fetched one row, and an owner was still scanning. While the cursor was idle for 15 s, two nodes of three were paused for 8 or 14 s.
The cluster was ready again and had taken a write, yet the next `FETCH` failed at once with 57P03, "ticks have been standing still". No answer was wrong.
It came with [the fix that holds a view's first rows back](bug-new-a-read-was-refused-when-its-view-was-computed-again.md), and no release has it.

**Cause:** `first_rows_held` let the rows go after 100 ms, in the middle of a wait for the next answer. That wait stayed open while the reader was away, so
the request was charged with an outage that it never waited for.

**Fix:** The bounded wait is around `first_rows_held`, and no longer inside it. So it ends whenever rows are given to the reader.

**Test:** `tests/subscriptions/test_readers.py`, `test_an_outage_does_not_count_against_an_idle_cursor`.

**Cost:** None known.
