# COPY changed data that looked like its own syntax

**Showed as:** In the text format, `a\.b` was stored as `a.b`, where PostgreSQL gives an error. With `DELIMITER 'n'`, a value's `n` was
written as `\n`, which is a newline.

**Cause:** `\.` within a line was read as any other escape, and any character could be the delimiter.

**Fix:** That `\.` is refused. So are the delimiters that PostgreSQL refuses: one that means something after a backslash, the quote,
and a part of the text for NULL.

**Test:** `an_end_marker_within_a_line_is_refused` in `gateway::postgres::copy::reader`, and `tests/clients/test_postgres.py`,
`test_copy_refuses_a_delimiter_that_could_not_be_told_from_data`.

**Cost:** None.
