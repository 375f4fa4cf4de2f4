# Wide decimals were cut to integers

**Showed as:** In an ingest or a Parquet file, a `decimal256` of 1.5 went into an `INTEGER` column as 1, and not 2. Into `DOUBLE PRECISION`,
268 of 1,000 prices with a scale of 38 were off in the last digit: -29.93 became -29.930000000000003.

**Cause:** Only decimals of 128 bits had conversions of our own. The wider ones fell through to Arrow's, which cut, and divide two floats.

**Fix:** Both widths are rounded alike.

**Test:** `crates/sql/tests/sql/writes.rs`, `a_decimal_of_256_bits_is_rounded_like_any_other`.

**Cost:** Rows that were stored before stay as they are, so a retraction of one must give the value that the table shows.
