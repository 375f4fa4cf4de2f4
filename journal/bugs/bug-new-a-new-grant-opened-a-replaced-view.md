# A new grant opened the versions of a view that had been replaced

**Found by:** a model that tested rights from outside, as a lead.

**Showed as:** A materialized view was replaced by one that masks a column, and only then granted. The grantee's `SUBSCRIBE ... AFTER` an earlier time gave the rows unmasked.

**Cause:** A grant is on a lineage, and so was on all of its versions.

**Fix:** A grant of `SELECT` records the view's version, and opens no earlier one. To refuse every grantee a replaced version would have needed no record, but would have made those
start over who had a right to it. At first a restore copied the record, whose ids mean other relations there.
A model that attacked the fix got past it by a view of the reader's own, and by a grant that stands before the replacement in one transaction. So owners are checked too, and the commit settles the version.

**Test:** `tests/security/test_subscription_rights.py`, `test_a_new_grant_opens_no_version_of_a_view_that_was_replaced_before_it`.

**Cost:** one optional field in a user's entry. Grants of earlier releases have no record, and open what is still retained.
