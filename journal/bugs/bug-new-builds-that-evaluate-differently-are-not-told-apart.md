# Builds that only evaluated differently were not told apart

**Showed as:** One of three nodes ran a build that spells Wednesday otherwise. Of a view's 100 Wednesdays, 61 had one spelling and 39
the other. A one-off filter counted 61, and `INSERT ... SELECT` put both spellings into a table, where they outlived the upgrade.
Even if all nodes changed builds at once, a subscriber that resumed was sent retractions of rows that it never had, and kept the old ones.

**Cause:** Nodes compared their protocols, formats and plans, and none of those need change with a function's result.

**Fix:** Each build has an evaluator: a digest of the sources of `sql` and `dataflow`, of their libraries' checksums, and of a few
results. Results alone would miss a change in an input that was not tried. Nodes with different evaluators don't connect. The ledger
keeps the time of the last change, and a subscription can't resume from before it, unless it evaluates nothing.

**Test:** `tests/upgrades/test_upgrades.py`, `test_a_node_that_evaluates_differently_is_left_out_and_says_why` and
`test_a_subscriber_cannot_add_the_changes_of_one_build_to_the_rows_of_another`.

**Cost:** An upgrade that touches those two crates or their libraries restarts all nodes together, even if it changes no result, and
subscribers to views then take a new snapshot. Protocol 5. The ledger, and the command that begins a generation, have one more field at their ends.
