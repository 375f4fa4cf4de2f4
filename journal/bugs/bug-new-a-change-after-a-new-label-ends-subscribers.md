# A change after a new label ends subscribers

**Found by:** a model that tested connectors and clients from outside.

**Showed as:** After an enum had got a label, `ADD COLUMN` or replacing the view ended its subscribers.

**Cause:** The test has its finder's reading of the code.

**Fix:** None: there was no time.

**Test:** `tests/known_bugs/test_subscribers_and_labels.py`, which is expected to fail.

**Cost:** None yet.
