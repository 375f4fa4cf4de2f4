# `COPY` kept a backslash at the end of its data

**Showed as:** Text `COPY` whose data ended in `a\` stored both characters. PostgreSQL stores `a`.

**Cause:** A backslash with nothing after it matched no escape, and so passed as an ordinary byte.

**Fix:** It is refused, since the data was either cut short or not escaped.

**Test:** `crates/gateway/src/postgres/copy/reader.rs`, `a_backslash_that_escapes_nothing_is_refused`.

**Cost:** None.
