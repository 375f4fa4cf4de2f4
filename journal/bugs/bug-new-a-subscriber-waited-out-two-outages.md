# A subscriber waited out two outages

**Showed as:** In a fault test, subscribers that came during a cold start waited 17.9 s for their first time, pauses aside.
One tick committed after 6 s, and the next outage followed at once.

**Cause:** In Flight, each step of a subscription had 13 s of its own, and so had each step of a Flight SQL statement and of the action
`producer`. On the Postgres port, the count began again between subscribing and the first time.

**Fix:** These steps share their request's limit. A subscription's count begins again only when it has given a time.

**Test:** `tests/subscriptions/test_readers.py`, `test_a_subscriber_s_waits_for_its_first_time_share_one_limit`.

**Cost:** Such a client gets `UNAVAILABLE` and must ask again, where it might have been served late. Ordinary waits count too, so a Flight SQL
statement that has already waited 13 s in all is refused by the next short outage, as on the Postgres port.
