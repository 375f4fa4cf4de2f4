# A build is trusted beyond its samples

**Found by:** the journal admitted it when rolling upgrades were designed.

**Showed as:** A copy of the program that spells Wednesday otherwise joins the cluster, and its node gives other answers. A release with such a mistake would make retractions that cancel nothing. No real build is known to have one.

**Cause:** A version is raised by hand, and only frozen samples check that nothing has changed without it.

**Still open.** Whether two programs agree on every input can't be decided. The [earlier guard](bug-new-builds-that-evaluate-differently-are-not-told-apart.md), a digest of the sources, took every two builds for different, and so allowed no rolling upgrade. Nothing lies between the two. A guard that runs any finite set of inputs lets in a build that differs on another, and one that looks at the program's bytes must still let in the next release, whose bytes it can't know. To add the days' names to what nodes compare would pass this test, and mend nothing.

We also weighed requiring the same code of any two builds with the same newest version. That would pass the test too. But it refuses a rolling upgrade to a release that only mends a crash, and still lets in the build that matters: a new release with an unintended change. So no fix is possible while [rolling upgrades](../../docs/operations.md#restarts-and-upgrades) are promised.

The likeliest way to such a build is closed, though: a new release of a library, by `cargo update` or a packager. A build now counts the locked versions of the 22 libraries that evaluate, as it does its Unicode data. With other versions it can't join, uses no saved view, and lets no subscriber resume. a4d8d79 has the same versions, and keeps its name. The cost is that a release which changes one of them needs all nodes stopped. A change in our own code, or in a library outside that list, is still unseen.

What can also be done is to try real builds. `tests/real_upgrade.py` fills random views with a released program, upgrades a node at a time with a source and a sink under load, changes the rows, and compares each view with a new one. From a4d8d79, two seeds gave 103 views, and none differed.

**Test:** `test_a_node_that_evaluates_differently_is_left_out_and_says_why` in `tests/upgrades/test_upgrades.py`. `tests/known_bugs/test_upgrading.py` has the rest.
