# SCRAM ignored a request to act as another user

**Found by:** an independent reading (by a model) of `session/access/scram.rs` against RFC 5802.

**Showed as:** A first message `n,a=deltrie,n=,r=...` got a challenge, and with the right proof its client was signed in under the name that it had connected with. It gained no rights, but was not
told that it was someone else than it had asked to be. Any other text in that field, and an empty or unprintable nonce, were taken too.

**Cause:** The field was only echoed into the channel binding.

**Fix:** All three are refused, as PostgreSQL refuses the first.

**Test:** `a_first_message_that_is_malformed_or_asks_for_more_gets_no_challenge`, in that file.
