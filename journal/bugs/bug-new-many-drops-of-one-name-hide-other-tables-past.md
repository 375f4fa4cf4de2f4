# Many drops of one name hide other tables' past

**Found by:** a model that attacked the fixes of connectors and loads.

**Showed as:** After 101 drops of a name that another schema has too, a session with a temporary table could not read an untouched table `AS OF` an earlier time.

**Cause:** All such drops share one log of 100. Once that overflows, any name may have been dropped.

**Fix:** The log keeps only each name's last drop. When it overflows, it forgets a drop's schema, but keeps its name and time for as long as any relation has that name.

**Test:** `test_many_drops_hide_the_past_of_no_other_name_and_never_lead_to_a_namesake` in `tests/subscriptions/test_resuming.py`.

**Cost:** That entry of the catalog can have a name for each relation.
