# The README's first command failed

**Showed as:** In a fresh clone, `cargo run --release -- demo` built nothing, and said that it could not determine which binary to run.

**Cause:** Since c57a5c8 the workspace has had a second program, `simulation`. The tests ran the demo from a built binary, and never through cargo.

**Fix:** The crate `deltrie` names its program as the one to run by default.

**Test:** `tests/operations/test_documents.py`, `test_cargo_knows_which_program_the_readmes_demo_means`.

**Cost:** None.
