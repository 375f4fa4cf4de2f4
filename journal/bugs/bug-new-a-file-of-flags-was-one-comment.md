# A file of flags was one comment

**Found by:** a model that tested drivers and dumps from outside.

**Showed as:** `--config` ignored a whole file that began with a comment, and whose lines ended in carriage returns.

**Cause:** Only a newline ended a line.

**Fix:** Either does.

**Test:** `a_value_is_taken_as_it_is_written` in `deltrie::config_file`.

**Cost:** None.
