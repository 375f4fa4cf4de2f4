# Lazy patterns, and groups, took other text than in PostgreSQL

**Showed as:** `substring('abcd' FROM '(a|ab)(c|bcd)(d*)')` was `a` and not `ab`. `'a.*?b+'` matched all of `axbb`, and not `axb`.

**Cause:** The `regex` crate takes the first way to match. In PostgreSQL the pattern, and then each of its parts, takes
the longest or the shortest text that it can.

**Fix:** A match is looked at again by those rules (`sql::kernel::pattern::preference`), unless the two can't differ.

**Test:** `tests/queries/test_random_sql.py`, `test_random_patterns_match_and_divide_a_text_as_in_postgresql`.

**Cost:** The second look is for patterns with several choices, if one is lazy, or if groups are wanted and a choice is more
than how often to repeat one character. It is slow: taking the host from 100,000 URLs took 2.6 s, against 0.15 s (one
run of a development build on a busy machine). It takes from the search's allowance, so a match of 300 kB may be refused.
`(...){0}` and brackets within brackets, which were misread too, are refused.
