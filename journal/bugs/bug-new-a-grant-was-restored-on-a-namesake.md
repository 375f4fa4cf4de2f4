# A grant was restored on another object with a like name

**Found by:** a model that reviewed the code for rights.

**Showed as:** With the sequences `a.b` and `"a.b"`, the grants on both went to the first, and a second run of the restore was refused. A grant on a view `"public.a"` that was not restored would have gone to `a`; that was only read.

**Cause:** A manifest has a name joined to its schema, and the lookup of such a name also tries it without `public.`.

**Fix:** Relations are matched by their exact names, which no two share. Objects of one name are paired in the order of their creation, and get no grants if one is missing. That also serves the backups that exist.

**Test:** `test_a_grant_comes_back_on_its_own_object_though_another_is_spelled_alike` in `tests/backups/test_restore_runs.py`.

**Cost:** None.
