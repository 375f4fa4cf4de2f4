# Deletes stuck between the mark that stops them and the one that lets them go on

**Found by:** a full run of the tests, and again in 1 run of 60 of `test_snapshots_leave_deletes_their_part_of_a_disk_that_another_program_filled`.

**Showed as:** On a disk that another program had filled, every delete was refused, though the ballast was still there to make room.

**Cause:** Deletes that have had to wait go on only with a quarter more room than stopped them. The ballast was given up only below the lower mark. In between, neither happened.

That this is what failed the old test is inferred: its log shows snapshots that fitted three at a time, as they would beside a whole ballast, and then nine seconds of nothing. We first suspected that snapshots had taken the deletes' room. A hundred runs that listed the disk's files all passed, and so showed nothing.

**Fix:** Both go by one figure, `Usage::enough_for_deletes_bytes`.

**Test:** `test_deletes_go_on_if_a_disk_gets_back_a_little_more_room_than_stopped_them` in `tests/memory/test_limits.py`.

**Cost:** A disk that stays between the marks for 9 s gives up 8 MiB of its ballast.
