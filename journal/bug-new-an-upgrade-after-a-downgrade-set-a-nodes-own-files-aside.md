# An upgrade after a downgrade set a node's own files aside

**Showed as:** a folder with a list was given a foreign file of a higher series, and was then run by a build that knows no series, as be0037a is.
At the next upgrade, all that it had written meanwhile got `.foreign` added to its name. This was found by reading, and shown in a test of the store.

**Cause:** such a build numbers its files on from the highest that it finds, and so within the foreign series.

**Fix:** a file of a higher series is set aside only if it has a [stamp](bug-new-a-file-of-a-clone-was-read.md), which that build does not write. If any has none, the folder is refused
and left as it is.

**Test:** `crates/store/src/tests/cases.rs`, `files_that_an_earlier_build_numbered_on_from_a_foreign_one_are_not_set_aside`.

**Cost:** about half of the files that are copied in from a folder of 1e53fc6 must now be moved away by hand.
