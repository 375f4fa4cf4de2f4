# The new rights on sequences refused too much

**Found by:** a model that read the first fix of rights and tested it from outside. A model that tested the operator's tools found the second case.

**Showed as:** After an administrator added a `SERIAL` to a user's table, its owner could not insert. In a rolling upgrade, the first new node refused a `nextval` that the others allowed. Neither was released.

**Cause:** A table's own sequence was judged by its owner, of which it had none. The rule did not ask for the cluster's version.

**Fix:** Whoever may write a table may use the sequences that it owns. The old rule holds until the version is raised.

**Test:** `test_a_table_takes_its_owners_inserts_after_an_administrator_has_added_a_serial` in `tests/security/test_hidden_values.py`. The second case needs the released program, and has no test here.

**Cost:** None.
