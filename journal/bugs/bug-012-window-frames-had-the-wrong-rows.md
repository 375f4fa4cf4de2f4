# Window frames had the wrong rows

**Showed as:** A `RANGE` of hours over dates, a `RANGE` near the end of an integer type, and a huge `ROWS` offset all gave wrong
answers (cases 12, 40k, and a query of 17).

**Cause:** The offset was added to the key in the key's own type. A date dropped the hours, and an overflow took in the NULLs.

**Fix:** The key is widened first. See [181](../181-when-are-two-values-the-same.md).

**Test:** `tests/queries/test_types.py`, `test_a_frame_has_the_rows_that_it_has_in_postgresql_even_at_the_ends_of_a_type`.

**Cost:** A `RANGE` that ends before it starts is refused.
