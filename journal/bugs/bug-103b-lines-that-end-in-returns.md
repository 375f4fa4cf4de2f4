# Lines that ended in carriage returns were taken for one line

**Showed as:** `COPY` and `deltrie load` succeeded without the rows of such a file.

**Cause:** Only a newline ended a line.

**Fix:** The first line's end is every line's end (c57a5c8). Any other that is not quoted or escaped is now refused, as in
PostgreSQL, where it would have joined two rows.

**Test:** `crates/gateway/src/postgres/copy/reader.rs`, `lines_may_end_in_a_newline_a_carriage_return_or_both` and
`a_carriage_return_that_ends_only_some_lines_does_not_join_their_rows`.

**Cost:** A bare carriage return inside a value must be quoted or escaped.
