# A Python user without a password was the administrator

**Found by:** a model that listed the documents' promises and the defaults that go against them.

**Showed as:** On a cluster without credentials, `connect(user="x")` had every right.

**Cause:** The name was sent only with a password.

**Fix:** It fails with `UNAUTHENTICATED`. Sending the name alone would not do, since any name stands for the administrator until there is a user.

**Test:** `test_a_user_without_a_password_does_not_become_the_administrator` in `tests/clients/test_python_client.py`.

**Cost:** Such a program must give a password, or no user.
