# Two dumps at once shared a folder

**Showed as:** Both succeeded, though each replaced the other's files. The checksums are taken from the folder at the end, so they can vouch
for tables of two times, and for producers' numbers that fit neither.

**Cause:** Each found the folder empty, and put nothing there until its first rows came.

**Fix:** A dump makes the draft of its `dump.json` first, and goes on only if that is all there is.

**Test:** `tests/test_load_and_dump.py`, `test_two_dumps_at_once_never_share_a_folder`.

**Cost:** Both may be refused. A dump that is killed before its first rows now leaves a folder that must be emptied too.
