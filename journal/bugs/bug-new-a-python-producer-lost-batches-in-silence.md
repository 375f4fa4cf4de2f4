# A Python producer lost batches in silence

**Found by:** a model that tested the clients from outside.

**Showed as:** A program that ended without `flush` lost its batches, with no word. Of two producers of one name that sent an equal batch, both succeeded and one was saved.

**Cause:** The sender is a daemon thread, and leaving `with` by an exception gave up the queue. `duplicate` was accepted for a batch that had never been sent.

**Fix:** While batches are unanswered, a thread that is no daemon keeps the program alive, and prints an error that nobody has heard of. An `atexit` handler would not run in a child of `multiprocessing`. A duplicate of a new batch is `Superseded`. A stream's first new batch is answered before the next is sent, so none takes effect after it.

**Test:** `test_a_producer_does_not_take_an_equal_batch_of_a_rival_for_its_own`, `test_a_program_that_ends_without_flush_saves_its_batches_or_says_why_not` in `tests/clients/test_python_client.py`.

**Cost:** A tick at each stream's start. A program may take `timeout_s` to end while the cluster is down. Its exit status does not show an error at its end.
