# A domain that overrode its parent's default failed its proof

**Found by:** the seeded tester of definitions, in 3 of its first 100 histories.

**Showed as:** Every backup and dump ended in an error, and a restore would have left the domain out.

**Cause:** The proof compared all that the domain depends on. That includes what its parent's default names, which its own statement rightly lacks.

**Fix:** It compares what the domain's own parts are bound to.

**Test:** "a domain that overrides its parent's default" in `tests/schemas/test_definitions.py`.

**Cost:** None.
