# A date style with the day first was accepted

**Showed as:** `SET DateStyle = 'ISO, DMY'` succeeded, and `01/02/2024` was then stored as 2 January, where PostgreSQL has 1 February.

**Cause:** Any list that had `ISO` in it passed for the one style that Deltrie has.

**Fix:** Each part of the list must mean `ISO` or `MDY`. Any other is refused by name.

**Test:** `tests/clients/test_postgres.py`, `test_a_date_style_that_would_read_dates_in_another_order_is_refused`.

**Cost:** A script that sets such a style now stops there, even if it writes all its dates year first. So does a connection that
[asks for one](bug-new-a-connections-date-style-and-zone-were-ignored.md).
