# Monitoring was green beside views that could not be read

**Found by:** a model that used the product as its manual says.

**Showed as:** A view that a migration had set aside vanished from `system.views` and `/metrics`, and the console was green. Beside a table whose copy failed for ever, the source had no lag,
its unreadable views were `current`, `deltrie status` named nothing, and no example alert fired.

**Cause:** The list of views came from the planned relations, and knew stopped tables but not those that stand still. A source's lag was that of its stream, which goes on with the other tables.

**Fix:** Views that are set aside are listed as `failed`, and so are those that the check for readers refuses now. `deltrie_view_failed` and an example alert go by that. A source's lag counts from when
its first table fell behind, and the status names a source that is migrating.

**Test:** `tests/operations/test_stuck_sources.py`

**Cost:** A copy that takes more than six minutes fires `DeltrieConnectorBehind`, even if it is healthy.
