# A failed flush at exit was only printed

**Showed as:** A Python program that ended with a refused batch still queued printed the error, and exited with 0.

**Cause:** The thread that waits for the last batches runs after the main one has settled the status. An exception there, or in an `atexit` handler, does not change it.

**Fix:** `os._exit(1)` would, but skips the other handlers and loses what open files have buffered. Python also exits with 120 if it can't flush a standard stream, after all its cleanup. So the last step makes `sys.stderr` fail that flush. A child of `multiprocessing` ends by `os._exit` anyway, so there the thread calls that, once the others have ended. An error counts only when all the program's own threads have ended, since one of them may yet handle it.

The Rust client has no such path: `Producer::run` returns only when all is answered or with the error. The commands wait for it, and sync their files before they succeed.

**Test:** `test_a_batch_that_is_refused_at_the_programs_end_fails_the_program` and the next in `tests/clients/test_python_client.py`.

**Cost:** The status is 120, whatever the program had chosen.

**An independent check by a model** tried 13 more programs. The status was a failure with two producers, a producer that was garbage, a pool of threads, a daemon thread, a spawned child, and a `sys.stderr` that was `None` or full. It was 0 if `sys.stderr` was closed, as printing raised first. And nothing waited for a batch that an `atexit` handler sent, so `send` waits there itself. Both have tests in the same file. It is still 0, with the error printed, if a pool of processes ignores its worker's status, or if a handler that was registered before `import deltrie` replaces `sys.stderr`.
