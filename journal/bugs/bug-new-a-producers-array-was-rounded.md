# A producer's array was rounded

**Showed as:** Over Flight, the text `{1.239}` was stored in a `DECIMAL(5, 2)[]` as `{1.24}`, and a time of day was dropped in a `DATE[]`. A month of pandas was stored in a `BIGINT` as 648. We found these by sending 27 values of awkward Arrow types to 17 types of column, by Flight and as Parquet, and reading what was stored.

**Cause:** Text was taken to convert without loss, which holds for a value that is stored as text but not for an array's items. And only files looked at a field's extension type.

**Fix:** An array's text is read by the rules for files. A number with an extension type is refused.

**Test:** `test_a_value_that_would_lose_a_part_or_its_meaning_is_refused` in `tests/clients/test_flight.py`.

**Cost:** Producers that relied on the rounding must round first.

**An independent check by a model** sent 18 more such values. `{1.239}` was still rounded if it came as a dictionary, a `large_string` or a `string_view`, since the fix knew text only in Arrow's plain form. That is mended, in the same test. Lists of floats, texts, `date64` and nanoseconds were refused as they should be. A list of `bool8` is stored as its numbers, as an extension type on a list's items is not looked at.
