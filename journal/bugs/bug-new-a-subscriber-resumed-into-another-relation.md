# A subscriber resumed into another relation

**Found by:** a model that tested clients and changes of schema from outside.

**Showed as:** After a swap by renames, a failover moved a subscriber to the other view or column in silence, and `AS OF` one time gave other rows. After a plain rename, the Python subscriber died at its next failover. The Rust one had the same code.

**Cause:** The text was bound with the present names.

**Fix:** The catalog logs each lineage's changes of names (`catalog/former_names.rs`), and the text is bound with those of its time. That alone was not enough: a subscriber that runs through a swap holds a later time, at which its text means the other relation. So it now ends just before such a time. The libraries also give back an origin, with which they outlive plain renames.

We considered refusing every resumption whose text has ever had another meaning. That would refuse for as long as the old relation is kept, and miss one that has been dropped.

**Test:** `test_a_subscriber_is_given_no_time_at_which_its_names_mean_something_else`, the two after it, and `test_the_python_client_outlives_its_node_after_renames` in `tests/subscriptions/test_resuming.py`.

**Cost:** A swap sends its subscribers back to a snapshot. A relation's new name no longer reads times before its rename. The log is a new kind of entry, kept only from the cluster's second version.
