# A view that nodes planned differently could not be dropped

**Showed as:** In 90a and 90b no tick could run, so neither could `DROP`.

**Cause:** Workers whose plans differed failed each generation, and nothing named the view.

**Fix:** A generation's first note counts the workers that have each arrangement. If they run one program and the counts
differ, a node that fails blames the view, and a second blame sets it aside. With this alone, and `random()` still
accepted, both cases passed.

**Test:** `crates/dataflow/tests/limits.rs`,
`workers_that_plan_a_view_differently_name_it_unless_their_programs_differ`.

**Cost:** A generation's first note has one more entry for each arrangement.
