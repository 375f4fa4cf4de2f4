# A stored name was looked up again, and found something else

**Found by:** a model that read the code for rules that are written twice, and a model that tested restarts from outside.

**Showed as:** A view of `signed_rows('t')` read a new table of that name, or was set aside at a restart. `ADD COLUMN` on another search path gave a default another sequence. A domain could not be used from another path. A table called `pg_...` outside `public` could not be read. Worst, a new enum or domain with the name of an older column's type, such as `money`, changed that column at the next restart, and the cluster stayed down.

**Cause:** Four parts resolved names, and only one saved what it found. A domain saved nothing. Enums were searched before a saved domain was tried, and a search that ended at a built-in type left no trace.

**Fix:** All go through `bind/resolve.rs`. A domain saves its inputs. A definition that has been bound once finds no later type in place of a built-in one, and is printed with `pg_catalog.money` if it must be. `ALTER TABLE` first writes a table's names in full. Entries of the last release are resolved among what they were saved as depending on.

The first version still searched for any name that was not saved, and so missed the built-in types.

**Test:** `test_a_restart_and_every_copy_keep_the_meaning_of` in `tests/schemas/test_definitions.py`, with its "later type" histories, and the four tests that follow the random ones.

**Cost:** A domain's entry has one more field, which the last release ignores. A type or a sequence that only an unenforced constraint or an index's expression names can no longer be dropped under it.
