# A setting of transactions was ignored

**Showed as:** A connection that asked for `repeatable\ read` in its options lost updates (107a), and so did one that a
pool had reset (107b). `SET TRANSACTION READ ONLY` without `BEGIN` was forgotten (107c), any value was accepted (99b),
and `SET LOCAL` outlasted its transaction (58e).

**Cause:** Options were cut at every blank, values were not checked, and there was only one layer of settings.

**Fix:** c57a5c8 had mended those. What remained was that a misspelt level among the options was passed over. It now
refuses the connection.

**Test:** `tests/transactions/test_commits.py`, `test_a_misspelt_level_among_the_options_refuses_the_connection`,
`test_a_reset_goes_back_to_what_was_asked_for_on_connecting` and
`test_read_only_holds_for_the_statements_that_are_sent_with_it`; `tests/transactions/test_isolation.py`,
`test_a_level_is_set_on_connecting_and_never_misspelt_or_changed_after_a_read`; `tests/clients/test_postgres.py`,
`test_set_local_lasts_until_its_transaction_ends`.
