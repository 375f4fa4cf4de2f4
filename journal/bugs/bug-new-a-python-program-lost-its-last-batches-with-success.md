# A Python program lost its last batches with success

**Found by:** a model that checked [the last fix](bug-new-a-failed-flush-at-exit-was-only-printed.md).

**Showed as:** A program exited with 0 though a batch that it had not flushed was lost, if it was sent in a pool of processes, or if a later exit handler replaced `sys.stderr`.

**Cause:** A pool ends its workers when it likes, and ignores their status. The status was set by making `sys.stderr` fail its last flush.

**Fix:** In a child of `multiprocessing`, a `send` outside a `with` block waits for its batch, so the task itself fails. The status is set by a handler of the C library, which runs after all of Python's.

**Test:** `test_a_pool_of_processes_loses_no_batch_in_silence` and the one before it.

**Cost:** Such a child sends one batch at a time, unless it uses `with`.
