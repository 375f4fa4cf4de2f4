# A frame's `EXCLUDE` was a syntax error

**Showed as:** `ROWS 1 PRECEDING EXCLUDE TIES` got a syntax error, where the documents promise a refusal by name.

**Cause:** The parser does not know the clause.

**Fix:** It is looked for among a statement's tokens.

**Test:** `tests/queries/test_real_views.py`, `test_the_exclusion_of_a_frame_is_refused_by_name`.

**Cost:** One more pass over the tokens.
