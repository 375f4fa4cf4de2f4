# COPY dropped lines that end in a carriage return

**Showed as:** The `COPY` succeeded without those rows ([193](../193-what-did-independent-searches-find.md)).

**Cause:** Only a newline ended a line.

**Fix:** A line may end in a newline, a carriage return or both.

**Test:** `crates/gateway/src/postgres/copy/reader.rs`, `lines_may_end_in_a_newline_a_carriage_return_or_both`.
