# Every local user could read the salted passwords

**Showed as:** Under the usual umask, anyone on the machine could read a node's folder.

**Cause:** Folders were made with no mode.

**Fix:** The folders with the tables and the catalog are closed to others at each start. So is the top folder, if the node
makes it. One that is given may be a home or a mount point, and keeps its mode.

**Test:** `crates/store/src/folder.rs`, `other_users_cannot_reach_what_a_node_stores`.
