# A refused restore moved producers forward

**Showed as:** A restore that was refused for one producer had already given all the others their numbers, with none of their rows.
They kept those numbers through the restore of an older dump, and so skipped the batches in between.

**Cause:** Numbers were compared only after they were set. And a higher number was taken to stand for batches that this cluster had
applied, even if it had come with another dump.

**Fix:** A restore first asks for all the numbers, and sets none if it must refuse. It also refuses a higher number that came with
another dump. The refusal spells out every `DROP PRODUCER` that is needed.

**Test:** `tests/loading/test_restoring.py`, `test_a_restore_that_is_refused_or_replaced_leaves_no_producer_to_skip_batches`.
