# The example alerts paged nobody when all nodes were dead

**Showed as:** with no node answering, `promtool` found no alert of `docs/alerts.yml` that pages.

**Cause:** `DeltrieStopped` compared a metric that only a running node serves.

**Fix:** a missing metric counts as not ready.

**Test:** `test_the_example_alerts_page_when_no_node_answers` in `tests/operations/test_console.py`.
