# Some patterns and functions differed from PostgreSQL's

**Showed as:** An empty match after a longer one was missed, `(?m)` matched across lines, the flags `ic` were misread, and
`split_part` from the end and `width_bucket` at an edge gave other values ([193](../193-what-did-independent-searches-find.md)).

**Cause:** The libraries' rules differ from PostgreSQL's in those corners.

**Fix:** Each follows PostgreSQL's rule.

**Test:** `tests/queries/test_types.py`, `test_an_empty_match_may_follow_a_longer_one`,
`test_a_pattern_that_knows_lines_matches_within_them`, `test_the_last_flag_decides_whether_case_matters`,
`test_fields_are_split_from_the_start_whichever_end_they_are_counted_from` and
`test_a_value_at_a_buckets_edge_falls_where_postgresql_puts_it`.
