# The Python client let a value's neighbours change it

**Found by:** a model that tested the clients from outside. Another found the lost index.

**Showed as:** `Decimal("1.5")` was stored as 1.50 beside 2.25, so its retraction missed. After a `date`, each `datetime` became midnight. Nanoseconds were cut. A data frame's evenly spaced index was left out, and a frame that was filled again was saved with its later values.

**Cause:** pyarrow infers one type for a column and fits the values to it, keeps a `RangeIndex` only as metadata, and shares a frame's memory.

**Fix:** Each value goes in a form that keeps all of it, and the node converts it to the table's type or refuses it. Numbers of several scales go as text that is marked `NUMERIC`. We chose that over fetching the table's types, which `ALTER` would outdate while batches are queued. Rows are copied.

**Test:** All of `tests/clients/test_python_values.py`.

**Cost:** A copy of each batch, and a pass in Python over columns of objects; neither was measured. A node of an earlier release refuses decimals of several scales in one batch, unless their column is a `NUMERIC`.
