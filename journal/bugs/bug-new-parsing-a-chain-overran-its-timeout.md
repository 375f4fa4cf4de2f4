# Parsing a chain overran its timeout

**Showed as:** With a `statement_timeout` of 1 s, a subquery of 200,000 tables followed by 990 times `+ 1` ran for 6.8 s, in a development build. With
20,000 tables and `ISNULL` it ran for 9.7 s.

**Cause:** [The check of depth](bug-new-a-name-like-and-hid-a-deep-chain.md) walks all that is below each operator, and counted only the expressions in it as work.
So hundreds of slow walks could pass between two looks at the time.

**Fix:** The time is looked at after each walk of more than three expressions.

**Test:** `crates/sql/tests/sql/limits.rs`, `parsing_can_be_stopped_at_each_link_of_a_chain`.

**Cost:** The parser reads the thread's CPU time once for each such operator.
