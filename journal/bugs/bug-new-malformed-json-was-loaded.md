# Malformed JSON was loaded

**Showed as:** `deltrie load` took a line with a comma missing, such as `{"n": 3 "s": "a"}`, and reported success.

**Cause:** Arrow's decoder checks neither commas nor the spelling of numbers.

**Fix:** The bytes of each batch also go through a strict parser, and the load stops with the row's number. Batches are cut where they were,
so an earlier load still resumes.

**Test:** `tests/loading/test_load_and_dump.py`, `test_malformed_json_is_refused_with_its_row`.

**Cost:** The loader reads JSON twice, and holds one more copy of a batch's text. That was not timed. A tab or a newline in a string must be escaped.
