# Dropping a user opened the views that a REVOKE had closed

**Found by:** a model that read the first fix of rights and tested it from outside.

**Showed as:** Another user could read the table through the view again.

**Cause:** A view with no owner is taken for an administrator's.

**Fix:** `DROP USER` is refused while the user owns such a view.

**Test:** `test_a_view_that_a_revoke_has_closed_is_not_opened_by_dropping_its_owner` in `tests/security/test_hidden_values.py`.

**Cost:** None.
