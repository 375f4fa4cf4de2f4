# An alert blamed memory for a bad row

**Found by:** a model that tried the product as a new user.

**Showed as:** One row made a view divide by zero, and the example alert said that the view had outgrown a node.

**Cause:** `deltrie_arrangement_failed` is 1 for any failure, and the alert's summary named only one.

**Fix:** The summary names no cause, and says that reading the view gives it.

**Test:** None, since only that sentence changed.

**Cost:** None.
