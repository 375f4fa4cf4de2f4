# A clock that started again from 1970 refused the cluster's certificates

**Showed as:** A machine that had lost the time of day could not join, so a cluster of two stopped.

**Cause:** Certificates were valid from 1975, the library's default.

**Fix:** They are valid from 1970. Run `deltrie credentials` again to renew an older one.

**Test:** `tests/operations/test_membership.py`, `test_a_certificate_is_valid_for_a_clock_that_has_started_again_from_1970`
