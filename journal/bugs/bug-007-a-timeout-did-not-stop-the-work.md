# A timeout stopped the waiting, and not the work

**Showed as:** A statement ran on far past `statement_timeout`, and two that had timed out stopped all lookups (cases 07a, 07b).

**Cause:** Nothing told work in progress that it was no longer wanted, and long scans kept the threads that serve lookups.

**Fix:** A client's work runs within a budget, which planning and expressions check. Work that has had its thread for 10 ms takes
turns with other long work. See [185](../185-what-may-one-statement-take.md).

**Test:** `tests/security/test_hostile.py`, `test_a_timeout_a_cancellation_and_a_client_s_leaving_each_stop_the_work_itself` and
`test_lookups_and_subscriptions_go_on_beside_more_slow_queries_than_there_are_threads`.
