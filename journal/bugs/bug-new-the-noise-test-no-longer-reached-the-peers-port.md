# The noise test no longer got past the peers' handshake

**Showed as:** `test_nonsense_behind_the_handshakes_harms_nothing` failed, because none of 89 conversations on the peers' port was answered.

**Cause:** The greeting gained [an evaluator](bug-new-builds-that-evaluate-differently-are-not-told-apart.md), and the test's had none.

**Fix:** The test copies the evaluator from the node's greeting. What it sends afterwards, and what it demands, are as before.

**Test:** That one, in `tests/security/test_noise_signed_in.py`.
