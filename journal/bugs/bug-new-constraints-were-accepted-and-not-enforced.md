# Constraints were accepted and not enforced

**Found by:** a model that listed the documents' promises and the defaults that go against them.

**Showed as:** `UNIQUE`, foreign keys, `EXCLUDE`, some `CHECK`s and `COLLATE` got only a warning, which drivers hide. `ON CONFLICT DO NOTHING` then stored duplicates, and `TRUNCATE ... CASCADE` left the other tables' rows.

**Cause:** They were accepted so that real schemas would load.

**Fix:** Each is refused unless it says `NOT ENFORCED`, or the session has set `unenforced_constraints`. The two statements are refused where one would make a difference. The setting has a third value that lets those run, since Django adds to every many-to-many relation with `ON CONFLICT DO NOTHING`. Only clients' statements are judged, so stored catalogs, dumps, backups and sources are as they were.

**Test:** `tests/schemas/test_unenforced_constraints.py`.

**Cost:** Frameworks and the output of pg_dump need the setting. Nothing more is enforced than before, and a `DELETE` still does not cascade.
