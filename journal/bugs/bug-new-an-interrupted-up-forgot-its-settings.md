# An interrupted `deltrie up` forgot its settings

**Showed as:** Stopped before it said "ready", `up` left a cluster with no record of its flags. The next `up` served the data with no password after
`--credentials`, and hung after `--nodes 5`. An `up` straight after it could also find its ports in use.

**Cause:** `cluster.json` was written only once the nodes were ready. Until then Ctrl-C killed them, and did not wait for their end.

**Fix:** The file is written before the first node starts, and after the ports and all the credentials have been checked. Its port and count of nodes bind
only once a cluster has been founded, so a first start that failed can be given others. A start that ends early waits for its nodes.
At first, of two `up` at once, the one that failed could leave its port and its credentials, or none, as those of the other's cluster. So `up` locks the folder.
And a wrong `--port` for a cluster without the file was kept, and the right one refused. Such a start now leaves no file.
A founding is told by a consensus log too, since a charter is saved only a moment later.

**Test:** `tests/operations/test_commands.py`, `test_up_that_is_stopped_before_it_is_ready_remembers_its_settings` and the four after it.

**Cost:** A start that passes the checks and then fails leaves its flags as the folder's defaults. If it added nodes to a cluster, `up` refuses to go back to
fewer until `cluster.json` is deleted. A folder that an earlier release left without that file still needs its flags once more.
