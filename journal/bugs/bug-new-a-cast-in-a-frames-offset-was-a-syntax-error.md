# A cast in a frame's offset was a syntax error

**Found by:** a model that tried the queries of bug reports.

**Showed as:** `'1 day'::interval PRECEDING`, which is how PostgreSQL prints such a view, did not parse.

**Cause:** The parser reads an offset that starts with a plain string as an interval, and stops at the cast. Its dialects have no hook there.

**Fix:** The tokenizer gives that string dollar quotes. It is accepted from the second version, since older nodes could not parse such a view.

**Test:** `test_a_frames_offset_may_be_a_literal_with_a_cast` in `tests/queries/test_expressions.py`.

**Cost:** None.
