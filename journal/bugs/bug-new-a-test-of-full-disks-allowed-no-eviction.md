# A test of full disks allowed no eviction

**Found by:** a run of all tests on a machine with eight times as much work as cores.

**Showed as:** `test_reads_and_drop_go_on_when_another_program_fills_every_disk_at_once` got `UNAVAILABLE` for its write, and not `RESOURCE_EXHAUSTED`.

**Cause:** The test was wrong. By the logs, the producer's node met its full disk first, and the others ticked without it for a second. That ends its streams, and the guarantees allow such a pause.

**Fix:** The test sends the batch once more after just that error. It must still be refused for the disk.

**Test:** The same, in `tests/memory/test_limits.py`. The eviction was not seen again. A model that did not write the change read it against the guarantees, and found it as strict.

**Cost:** None.
