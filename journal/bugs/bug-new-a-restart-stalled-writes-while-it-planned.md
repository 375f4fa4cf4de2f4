# One node's restart stalled all writes while it planned the catalog

**Showed as:** With 549 large views, an insert was refused after 13 s.

**Cause:** A node learned the catalog from the generation that let it in, and planned it while the others waited.

**Fix:** The catalog is sent first, and the node is let in once it has planned it. See
[232](../232-when-does-a-new-node-plan-the-catalog.md).

**Test:** `tests/schemas/test_catalog.py`, `test_a_node_that_returns_plans_the_catalog_before_it_enters_a_generation`.
