# PASSWORD NULL set the password "null"

**Showed as:** Anyone could sign in to an account that was meant to be shut.

**Cause:** A bare word was taken for a password.

**Fix:** A password must be a quoted text.

**Test:** `crates/sql/tests/sql/binding.rs`, `a_password_is_a_quoted_text`.

**Cost:** `PASSWORD NULL` is refused.
