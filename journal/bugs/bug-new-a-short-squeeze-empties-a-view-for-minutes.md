# A short lack of memory emptied a view for minutes

**Found by:** a model that tested storage and memory from outside.

**Showed as:** After a restart that followed a large load, a `count(*)` view failed with 53200 for five minutes.

**Cause:** Its first step was refused while [the log was being read back](bug-new-a-node-stays-full-after-a-restart.md). `Shed::write` tried early only if the tables had shrunk, and did not look at free memory.

**Fix:** The worker that emptied a view asks for it again once its node has had room for a second. If it fails in spite of that, room must last 8 s, then 64, and then five minutes. It asks as it does when a table shrinks, so no message has changed.

A first form forgot the failures as soon as the view was back. One that only just fitted was then built and emptied every two seconds. We also thought of comparing the room with what the view had wanted, but most of a view can be on disk, so that says little.

**Test:** `an_emptied_view_returns_as_soon_as_its_node_has_room_and_one_that_never_fits_is_seldom_tried` in `crates/dataflow/tests/limits.rs`, and `test_a_view_of_one_row_can_be_read_after_a_restart_that_follows_a_large_load` in `tests/memory/test_beyond_memory.py`.

**Cost:** A view that can never fit is tried three more times in its first minutes.
