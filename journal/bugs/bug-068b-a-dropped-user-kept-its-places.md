# A dropped user kept the administrator out

**Showed as:** Its connections filled the port for ever.

**Cause:** Only a stranger could lose its place.

**Fix:** A full port closes the connections of users who were dropped, or have a new password.

**Test:** `tests/security/test_ways_in.py`, `test_a_full_port_closes_the_connections_of_a_dropped_user_and_no_others`.
