# A request over HTTP failed, and committed

**Found by:** a model that tested drivers and dumps from outside.

**Showed as:** `DELETE FROM t; COPY ... TO STDOUT` ended in SQLSTATE 0A000, and the rows were gone.

**Cause:** The refusal was made up on the client's side of the inner connection, which saw no error.

**Fix:** The connection itself refuses. Our first try did so before it had judged the rights for a `COPY FROM`, which a test of those caught.

**Test:** `test_statements_that_end_in_a_refused_copy_over_http_have_no_effect` in `tests/clients/test_session_statements.py`.

**Cost:** None.
