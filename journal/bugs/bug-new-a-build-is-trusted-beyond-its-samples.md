# A build is trusted beyond its samples

**Found by:** the journal admitted it when rolling upgrades were designed.

**Showed as:** A copy of the program that spells Wednesday otherwise joins the cluster, and its node gives other answers. A release with such a mistake would make retractions that cancel nothing. No real build is known to have one.

**Cause:** A version is raised by hand, and only frozen samples check that nothing has changed without it.

**Fix:** A build is a digest of its source, and another one is let in only by `--upgrade OLD,NEW`. Without that it also uses no saved view, and lets no subscriber resume. See [800](../800-which-build-may-join.md).

We had held that no fix was possible, since whether two programs agree on every input can't be decided. That is so, and an operator who names a faulty release still lets it in. But it can be demanded where it can't be decided, and then no build joins by accident.

**Test:** `tests/upgrades/test_upgrading.py`.

**Cost:** A flag for each rolling upgrade. An upgrade that stops all nodes computes every view again, unless it has the flag too.
