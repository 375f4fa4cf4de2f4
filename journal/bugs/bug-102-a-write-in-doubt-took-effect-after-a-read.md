# A write in doubt took effect after a read had shown that it did not

**Showed as:** While all disks stalled, an `INSERT` failed with 40003. Reads on every node showed no row, and it
committed later. Whoever read to find out, as the guide says, wrote twice.

**Cause:** The write's tick was still open, and reads never waited for an open tick.

**Fix:** The coordinator answers a read with the newest tick that has been open for 1.5 s, if there is one, and the
member holds the answer until that commits. If it is discarded, the read is asked again. A node gives up on a
statement's write only once it has had the tick open for as long, and the coordinator opened it earlier still. A longer
wait would not do: a write can enter a tick just before its 13 s are up, and must be answered within 15.

**Test:** `crates/control/src/simulation/tests.rs`, `a_read_waits_for_a_tick_that_has_been_open_for_long`

**Cost:** Reads wait for a tick that takes over 1.5 s, and are refused like writes if it takes 13 s. A 40003 can come up
to 1.5 s later than before.
