# A load changed characters in JSON lines

**Showed as:** U+20BB7, escaped as a surrogate pair, was stored as U+10BB7.

**Cause:** Arrow's JSON decoder joins the pair's halves with an *or* where it must add.

**Fix:** Each escaped pair is replaced by its character before the decoder sees it.

**Test:** `tests/loading/test_load_and_dump.py`, `test_every_character_that_json_escapes_is_loaded_as_itself`.

**Cost:** A line may have 512 MiB.
