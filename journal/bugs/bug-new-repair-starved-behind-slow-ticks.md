# Repair starved behind slow ticks

**Showed as:** on an overloaded machine, four of ten runs of the check of clients' records found a repair or a move unfinished
after 60 s. Checkpoints of some tens of megabytes took 30 to 55 s, while ticks were about a second apart.

**Cause:** by reading, each step of writing or copying a snapshot waited up to half a second whenever the last tick was over
200 ms old. With slow ticks that was nearly every step, and repairs, moves and drains all wait for those files.

**Fix:** files give way to ticks for at most half of each second.

**Test:** `files_are_written_at_half_speed_though_every_tick_is_overdue` in `crates/node/src/copies/replication.rs`. It checks
the rule, and not a whole repair.

**Cost:** a checkpoint competes more with ticks that are already late. That was not measured.
