# A change after a new label ends subscribers

**Found by:** a model that tested connectors and clients from outside.

**Showed as:** After an enum had got a label, `ADD COLUMN` or replacing the view ended its subscribers.

**Cause:** A subscriber's scan has the labels of the time when it began. Two comparisons took those for a part of the type: that of a column with its next version, and that of the query with what its text means now.

**Fix:** Columns are compared without their labels. The scan keeps its own in the next version, since its constants were ranked by them, and the new ones would have `stage >= 'new'` pass other rows. Where labels differ, the query is bound again by its own names before it is compared.

**Test:** `tests/subscriptions/test_subscribers_and_labels.py`.

**Cost:** One more planning for such a subscriber at each later change of names.
