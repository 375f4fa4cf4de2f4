# Spreading a hot key passed the memory limit

**Showed as:** 230 MB moved in one tick, and nodes passed their 512 MiB (case 25b).

**Cause:** Keys were weighed in updates alone, so one of wide rows was spread only when it was very large.

**Fix:** Keys are weighed in bytes too, and spread from 4 MiB. A key moves only if four times its size fits on every node. See
[162](../162-when-is-a-key-too-large-to-spread.md).

**Test:** `crates/dataflow/tests/rebuilds.rs`, `a_key_of_few_wide_rows_is_spread_once_every_node_has_room_to_move_it`.

**Cost:** A key that is too large to move stays where it is, which costs balance.
