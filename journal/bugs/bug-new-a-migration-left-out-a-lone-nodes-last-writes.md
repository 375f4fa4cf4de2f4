# A migration left out a lone node's last writes

**Found by:** the journal admitted it, and a model that tested upgrades showed it on f0d07c3.

**Showed as:** The only consensus log had lost its last commit, and the tables had not. `deltrie migrate` made a backup without that acknowledged write, and said nothing.

**Cause:** It looks just like a crash between the tables' sync and the commit.

**Fix:** The two can't be told apart, so the command refuses if those ticks have rows. `--keep-last-writes` takes them in, and `--accept-loss` leaves them out.

**Test:** `test_writes_that_a_lone_consensus_log_lacks_are_left_to_the_user` in `tests/upgrades/test_migration.py`.

**Cost:** A lone node that was killed under load needs one of the flags.
