# A REAL parameter gained digits

**Showed as:** A binary `REAL` of 19.99 was stored in a `DECIMAL` as 19.98999977.

**Cause:** It was widened to a double bit for bit.

**Fix:** It is widened through its shortest text, as one that is sent as text is. Arrow's `float32` is still widened exactly,
in batches and in Flight SQL's parameters alike, so that a parameter or a retraction finds the row that a batch has stored.

**Test:** `tests/clients/test_postgres.py`, `test_a_binary_real_gains_no_digits`.
