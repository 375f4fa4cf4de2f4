# A view kept rows after its shard moved to another kind of processor

**Showed as:** A view of `exp`, `ln`, `sin` or `power` had rows although its table was empty.

**Cause:** The system's library picks its code by the processor, and the last bit differs. So a retraction did not equal
the row that it was to cancel.

**Fix:** Every transcendental function comes from the `libm` crate (`sql::kernel::math`).

**Test:** `crates/sql/tests/sql/values.rs`, `transcendental_functions_do_not_come_from_the_system`.

**Cost:** A result may differ from PostgreSQL's in its last bit, so the random tester compares these functions to nine
places, and a test of their own to within 2^-50 of the result. Scans have a new kernel.
