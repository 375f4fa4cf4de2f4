# A growing view was once emptied

**Found by:** a check from outside of the bugs that were mended earlier, on a busy machine.

**Showed as:** On nodes of 400 MiB, a view with a row of 320 bytes for each of its table's was set aside after 6.7 million rows: it had "outgrown a node's memory". No write had been refused. Two more runs of that build passed, and so did three of earlier ones.

**Cause:** Not known.

**Fix:** None. It was seen after the engine's last change.

**Test:** None: the case takes minutes, and failed once in six runs.

**Cost:** None yet.
