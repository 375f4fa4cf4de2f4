# An interrupted repeat of a restore brought back rights

**Found by:** a model that read the fixes of restores.

**Showed as:** A restore had finished, and a user, a grant and a view were dropped. A second run was killed while it created the view. The third brought back the user and the grant.

**Cause:** A run counted as a repeat only if no restore was under way. That was meant for a restore which begins anew after all relations were dropped, but a repeat is under way too.

**Fix:** A run that begins anew records that, until a run ends. Any other run after a finished one is a repeat.

**Test:** `test_an_interrupted_repeat_brings_back_rights_only_if_it_began_with_no_relation_left` in `tests/backups/test_restore_runs.py`.

**Cost:** Two more producers for each restore that begins anew.
