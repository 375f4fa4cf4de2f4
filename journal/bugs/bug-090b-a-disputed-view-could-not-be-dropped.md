# A view that nodes planned differently could not be dropped

**Showed as:** In 90a and 90b no tick could run, so neither could `DROP`.

**Cause:** Workers whose plans differed failed each generation, and nothing named the view.

**Fix:** A generation's first note lists the arrangements that all workers have. If they run one program, a node that
fails and has another arrangement blames its view, and a second blame sets that aside. To count the workers would not do:
a note can be merged more than once on its way. With `random()` accepted again for a trial, such a `CREATE` failed
within a second on three nodes of four workers, and writes and other views went on.

**Test:** `crates/dataflow/tests/limits.rs`,
`workers_that_plan_a_view_differently_name_it_unless_their_programs_differ`.

**Cost:** A generation's first note has one more entry for each arrangement.
