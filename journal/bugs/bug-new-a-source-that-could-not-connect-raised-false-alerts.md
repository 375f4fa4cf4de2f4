# A source that could not connect raised false alerts

**Found by:** a model that tried the known issues from outside.

**Showed as:** While the source was retrying, a view of overdue trips listed one that had arrived in time.

**Cause:** Only a snapshot, a stop and a pause made a source's tables stand still.

**Fix:** So do 10 s in which its task gets nowhere, for whatever reason. It ends the standstill as after a snapshot. The first version counted every turn of the stream as progress, and so missed a frozen sender.

**Still open:** The clock runs ahead for those 10 s, and for as long as a source that is at work lags, as it does after the whole cluster was down. Refusing by lag would make such views unreadable during every large transaction upstream, and was not built.

**Test:** `test_a_source_that_cannot_connect_stands_still_until_it_has_caught_up` and `test_so_does_one_whose_sender_is_frozen_while_the_server_answers` in `tests/connectors/test_postgres_source_outages.py`.

**Cost:** After such an outage, subscribers of what reads both the source and `now()` or another table must resume.
