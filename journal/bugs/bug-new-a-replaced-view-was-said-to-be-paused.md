# A subscriber was told that a running view was paused

**Found by:** a model that tested clients from outside.

**Showed as:** A view was paused, and then resumed by `CREATE OR REPLACE`. A subscriber that came back with its token was told to run a `RESUME`, which changed nothing.

**Cause:** It reads the version of its token's time, and that one stays paused for good.

**Fix:** A former version that is paused, of a view that is not, is refused as too old. The subscriber starts again with a snapshot.

**Test:** `test_a_subscriber_is_told_to_start_over_once_a_replacement_has_resumed_its_view` in `tests/views/test_pauses.py`.

**Cost:** None.
