# Parentheses that never closed overflowed the stack

**Showed as:** 160 kB of `CAST(1 AS TABLE(a TABLE(a ...` killed a node.

**Cause:** A group's depth was added to that of the group around it only when it closed, and the parser does not limit
the nesting of types.

**Fix:** The parentheses that are still open are counted at every token.

**Test:** `crates/sql/tests/sql/binding.rs`, `types_that_nest_without_end_are_refused_whether_or_not_they_close`.
