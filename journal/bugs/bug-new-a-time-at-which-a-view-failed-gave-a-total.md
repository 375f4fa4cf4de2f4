# A time at which a view had failed gave a total

**Found by:** a model that tested recovery with random workers, and then showed it on real processes.

**Showed as:** A row made a view fail for a moment, and so a total that was made from it. After a restart, `AS OF` that time gave the total without the row, and no error.

**Cause:** An error row is kept in the view whose expression failed, and a read looks for one in all that its view is made from. But it checked only its own view's `since`. A snapshot drops each arrangement's unheld history by its size, so the small total kept the time and the large view did not, and its error had cancelled.

The other end had the same gap. A new owner can have the total from its tail, further than it has the view beneath, and then read it before the error has been computed again. That was found by reading, and then shown by a seed.

**Fix:** A view can be read only at the times that all the views which it is made from have (`dataflow::worker::reading`). An earlier one is too old, and a later one is waited for.

**Test:** `views_and_their_changes_are_right_at_every_readable_time_whatever_meets_whatever` in `crates/dataflow/tests/recomputation`.

**Cost:** After a failure, a time that nobody held can be too old for a small view because it is for a large one beneath. Times that are held or retained are kept in both.
