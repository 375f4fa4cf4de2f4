# Ticks outgrow what the disks can write

**Found by:** a model that tried the suspects from a reading of the core.

**Showed as:** Every disk wrote 10 MB a second, and producers sent more. Ticks grew to over 10 s, producers got `UNAVAILABLE`, and the status said, untruly, that the node could not reach a coordinator.

**Cause:** `Intake::observe` in `node/src/tick/intake.rs` sizes a tick by its round's time, which leaves out the log's append. So a tick that is cheap in CPU grows until it has the whole queue. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_backlogs.py`, `test_input_beyond_what_the_disks_can_write_only_slows_the_producers`, which is expected to fail.
