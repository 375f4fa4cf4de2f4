# A dump of one table replaced a pipe

**Showed as:** `deltrie dump PIPE --table t` succeeded, and left a plain file in the pipe's place. So it did for a link, which is
what `/dev/stdout` is.

**Cause:** The finished file is renamed onto its path, whatever is there.

**Fix:** A path at which there is anything but a plain file is refused.

**Test:** `tests/loading/test_load_and_dump.py`, `test_a_dump_of_one_table_replaces_only_a_plain_file`.
