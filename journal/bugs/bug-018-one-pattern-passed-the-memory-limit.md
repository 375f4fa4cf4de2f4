# One pattern passed the memory limit and the timeout

**Showed as:** `'x' ~* repeat('\p{L}', 30000)` took a node past its 512 MiB, and ran on past `statement_timeout` (case 18).

**Cause:** Compiling and searching can't be interrupted, and were not bounded.

**Fix:** A pattern's size is limited, and a search is priced beforehand from the pattern and the text. See
[185](../185-what-may-one-statement-take.md).

**Test:** `crates/sql/tests/sql/limits.rs`, `patterns_that_would_take_too_much_are_refused_and_simple_ones_search_long_texts`.

**Cost:** A pattern of over 32 KiB, or 10 MiB once compiled, is refused. So is a search that would take more than some tenths of a
second.
