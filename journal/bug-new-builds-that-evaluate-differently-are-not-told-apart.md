# Builds that only evaluate differently are not told apart

**Showed as:** Not seen. If two builds give different results for one function, a row that one has added to a view is not
cancelled by the other's retraction, as in [52](bug-052-results-depended-on-the-processor.md).

**Cause:** Nodes compare their protocols, formats and plans, and none of those need change with a function's result.

**Fix:** None yet. Such a release has to raise the protocol, and nothing checks that it does.

**Test:** None. It takes two builds that share a protocol and differ so, and there are no such releases.
