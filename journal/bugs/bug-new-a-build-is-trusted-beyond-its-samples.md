# A build is trusted beyond its samples

**Found by:** the journal admitted it when rolling upgrades were designed.

**Showed as:** A copy of the program that spells Wednesday otherwise joins the cluster, and its node gives other answers. A release with such a mistake would make retractions that cancel nothing. No real build is known to have one.

**Cause:** A version is raised by hand, and only frozen samples check that nothing has changed without it.

**Still open.** Whether two programs agree on every input can't be decided. The [earlier guard](bug-new-builds-that-evaluate-differently-are-not-told-apart.md), a digest of the sources, took every two builds for different, and so allowed no rolling upgrade. Nothing lies between the two. A guard that runs any finite set of inputs lets in a build that differs on another, and one that looks at the program's bytes must tell this copy from that of `test_a_build_that_does_everything_alike_computes_no_view_again`, which also differs in a string. To add the days' names to what nodes compare would pass this test, and mend nothing.

What can be done is to try real builds. `tests/real_upgrade.py` fills random views with a released program, upgrades a node at a time with a source and a sink under load, changes the rows, and compares each view with a new one. From a4d8d79, two seeds gave 103 views, and none differed.

**Test:** `tests/known_bugs/test_upgrading.py`.
