# A text that went on in the next line was cut short

**Showed as:** Of two quoted texts with a line's end between them, the second was an alias.

**Cause:** The tokens were not joined.

**Fix:** They are, and an alias in single quotes is refused.

**Test:** `crates/sql/tests/sql/clauses.rs`, `a_literal_may_go_on_in_the_next_line`.
