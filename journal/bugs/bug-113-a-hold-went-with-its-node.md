# The hold of a subscriber that had left went with its node

**Showed as:** A subscriber left, and its node was killed 5 s later. 10 s into its 15 it could not resume elsewhere.

**Cause:** Only that node voted for the hold, and a failure's own window reaches back just 3 s.

**Fix:** For 16 s, every node votes for the holds with which the last generation ended, as far back as a subscriber
could need. Recovery keeps that history too.

**Test:** `tests/subscriptions/test_readers.py`,
`test_a_subscriber_that_has_left_can_resume_though_the_node_that_held_its_time_is_killed`

**Cost:** After a new generation, a relation with subscribers keeps up to 35 s of history, and not 19.
