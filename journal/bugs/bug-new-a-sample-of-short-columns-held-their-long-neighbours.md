# A sample of short columns held their long neighbours

**Found by:** a model that looked for the cause of [a refused sort](bug-new-a-few-long-rows-sized-all-batches.md).

**Showed as:** `SELECT length(body), count(DISTINCT id) FROM t GROUP BY 1` got SQLSTATE 53200 for 800 rows of 320 kB on a node of 512 MiB. a4d8d79 answered it. `SELECT * FROM t ORDER BY id` failed in both.

**Cause:** The sample that sizes an operator's batches was bounded by its text. But a short column keeps alive the whole message that it came in.

**Fix:** The sample is bounded by what it keeps alive too. That let sorts be sized again, and by all their rows if the first are long.

**Test:** `test_large_rows_are_grouped_and_sorted_by_their_short_columns` in `tests/memory/test_large_rows.py`, and `tests/memory/test_mixed_rows.py`.

**Cost:** A sort of long rows that spills writes them once more.
