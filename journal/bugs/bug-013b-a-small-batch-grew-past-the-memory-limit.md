# A batch of no bytes grew past the memory limit

**Showed as:** Two columns of 33 million NULLs took a node past its 512 MiB on becoming `BIGINT` (case 13b).

**Cause:** A batch was weighed as it arrived, and not as what it would become.

**Fix:** What each step of a conversion will allocate is worked out first, and waits for that memory. `COPY`, ingest and
parameters are charged in the same way. See [172](../172-how-large-is-a-batch.md).

**Test:** `tests/memory/test_expanding_input.py`, `test_flight_batches_from_many_producers_at_once` and
`test_a_batch_that_grows_and_fits_is_taken`.

**Cost:** A batch that would not fit is refused, and so are nested encodings.
