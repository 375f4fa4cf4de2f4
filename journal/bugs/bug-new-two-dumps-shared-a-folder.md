# Two dumps at once shared a folder

**Showed as:** Both succeeded, though each replaced the other's files. The checksums are taken from the folder at the end, so they can vouch
for tables of two times, and for producers' numbers that fit neither.

**Cause:** Each found the folder empty, and put nothing there until its first rows came.

**Fix:** A dump makes the draft of its `dump.json` first, and goes on only if that is all there is. Drafts are locked while they are
written, so the hidden ones that a killed dump has left don't count, and are removed. Only a plain file with just the form of a draft's name is taken for one.

**Test:** `tests/loading/test_load_and_dump.py`, `test_two_dumps_at_once_never_share_a_folder` and
`test_a_dump_that_is_killed_before_any_table_is_whole_can_be_run_again`, and the one after it.

**Cost:** Both may be refused. On a file system without locks, a dump that is killed before its first rows now leaves a folder
that must be emptied too.
