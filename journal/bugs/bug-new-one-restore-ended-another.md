# One restore ended another

**Found by:** a model that tested restores from outside.

**Showed as:** Two dumps were loaded at once. The first to end released the mark that both shared, and a backup of the other's half-filled table succeeded.

**Cause:** A restore looked for another at its start, recorded itself much later without noticing a rival, and released the mark whoever had set it.

**Fix:** It sets the mark, and then takes the next place in the record of restores, which only one can. Only the last to have begun releases the mark.

**Test:** `test_of_restores_that_begin_at_once_none_ends_another`.

**Cost:** A few more requests.
