# The benchmark does not count subscribers that are refused after a phase's planned end

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** A report listed 16 `OUT_OF_RANGE` errors, and counted no subscriber that could not resume.

**Cause:** `Run::phase` in `larchmont/src/bench/mod.rs` records a phase's planned end, however late the phase is, and the report adds up only the seconds before that. This was read from the code.

**Fix:** None yet.

**Test:** `tests/known_bugs/test_benchmark_counts.py`, `test_the_benchmark_counts_every_subscriber_that_could_not_resume`, which is expected to fail.
