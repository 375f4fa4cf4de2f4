# Binary COPY ignored what followed its trailer

**Showed as:** Of two binary files sent as one `COPY`, the second was dropped without a word.

**Cause:** The reader discarded all input after the trailer, and took any negative count of fields for one.

**Fix:** Both are errors, as in PostgreSQL.

**Test:** `crates/gateway/src/postgres/copy/reader.rs`, `nothing_may_follow_the_binary_trailer`.
