# Binary COPY took unknown bytes for text

**Found by:** a model that tested drivers and dumps from outside.

**Showed as:** From PostgreSQL, an `ltree` gained a first character, and a `macaddr` became six.

**Cause:** Clients are told that a type which is only stored is `TEXT`, and `COPY` read it as that.

**Fix:** It is refused, as such a parameter already was. Only `xml` is its text.

**Test:** `test_binary_copy_refuses_a_type_whose_binary_form_is_not_known` in `tests/clients/test_carried_values.py`.

**Cost:** Deltrie's own binary `COPY` of such a column can't be read back either.
