# A new cluster on a drained seed's address was the old cluster

**Showed as:** A node that was started as a cluster of its own joined the old one, and `DROP TABLE` there dropped the
old cluster's table.

**Cause:** A leader greets its seeds even once they are drained, and an empty node joined whichever cluster greeted it.

**Fix:** An empty node with `--expect` does not join a caller that is not one of its seeds, has other seeds, and has no
seat for it. It founds nothing either while it is called, since it may be a member with mistaken flags. It says how to
do each.

**Test:** `tests/operations/test_membership.py`, `test_a_new_cluster_on_the_address_of_a_drained_seed_does_not_join_the_old_one`

**Cost:** Greetings carry up to five seeds. The address can't found a cluster until it is out of the old one's
`--seeds`.
