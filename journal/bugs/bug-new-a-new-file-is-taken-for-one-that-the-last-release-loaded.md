# A new file is taken for one that the last release loaded

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** A file whose rows differed from the table's only in a JSON column needed a `--label`.

**Cause:** The search for its first rows leaves out JSON, arrays, stored-only types and NULLs.

**Fix:** Those types are compared as text, and a NULL must be one in the table too.

**Test:** `test_every_value_tells_a_new_file_from_one_that_the_third_format_loaded` in `tests/loading/test_loading_again.py`.

**Cost:** A file whose NULLs or documents have since been changed in the table is no longer found by this search, as with any other value.

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
