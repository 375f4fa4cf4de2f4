# A new column ended subscribers during an upgrade

**Found by:** a model that tested the operator's tools.

**Showed as:** While the cluster had its first version, `ADD COLUMN` ended the subscribers to `*` at nodes that were already upgraded.

**Cause:** That version keeps no log of names, so the new column could not be left out when the query was bound again. The wider query was taken for one of another relation.

**Fix:** At such a time, only the relation is compared if the query has got more columns. Our first try did so for any query. A model that attacked it showed a subscriber to `to_jsonb(t)` that went on in the old shape, and resumed in the new. That one now ends, unless it also selects `*`.

**Test:** `subscribe_through_a_new_column` in `tests/real_upgrade.py` at 7f0a0307. No cluster runs at the first version any more.

**Cost:** A subscriber that has gone on like this must start from a snapshot if the table's columns change again after the upgrade.
