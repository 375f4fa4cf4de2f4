# A name with a dot replaced another's view

**Found by:** a model that tested rights and limits from outside.

**Showed as:** `CREATE OR REPLACE VIEW "finance.totals"`, by a user who could create only in `public`, replaced the view `totals` of the schema `finance`.

**Cause:** Relations are indexed by schema and name as one text. The check of ownership compared both parts, and found nothing to own. The replacement did not compare them.

**Fix:** Only a view with the same schema and name is replaced. The other still keeps the name from being used, since Flight and files couldn't tell the two apart.

**Test:** `test_a_name_with_a_dot_replaces_no_view_of_another_schema` in `tests/security/test_ways_past_rights.py`.

**Cost:** None.
