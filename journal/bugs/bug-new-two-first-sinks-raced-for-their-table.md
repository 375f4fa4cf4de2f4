# Two first sinks raced for their table

**Found by:** a run of CI, in `tests/connectors/test_random_upstream.py`, and then a model that tested sinks from outside.

**Showed as:** `CREATE SINK` failed with "duplicate key value violates unique constraint" on PostgreSQL's catalog, if another sink created `deltrie_sinks` at the same moment.

**Cause:** `CREATE TABLE IF NOT EXISTS` does not see a table that has yet to commit. It waits for that, and then fails.

**Fix:** A creation that fails is no error if the table is there afterwards. An advisory lock would have needed a right that can be revoked.

Nothing else has this race. A progress topic that exists is no error, and slots are named by random ids.

**Test:** `tests/connectors/test_sinks_at_once.py`. An event trigger makes the creators meet.

**Cost:** One more query for a sink that loses.
