# Making credentials again could destroy good ones

**Showed as:** In a folder whose `ca.pem` had been moved away, `deltrie credentials` replaced `ca.key` and the administrator's password, and
succeeded. On a full disk a renewal emptied `node.key` or `node.pem`. After a first run that failed at `ca.pem`, the next succeeded and left
it empty. Two runs at once could both succeed, and leave files that did not belong together.

**Cause:** Files were written in place, with no lock, and whether `ca.pem` existed was all that was looked at.

**Fix:** Runs take turns, and files get their names only once all are written. A renewal keeps the nodes' key, so it replaces one file, after checking
the new certificate against `ca.pem`. Its serial number is now random, since one derived from the key would repeat. A folder with secrets and no `ca.pem` is refused.

**Test:** `tests/security/test_credentials.py`.

**Cost:** A first run that is killed between its renames leaves a folder that is refused until it is emptied. For a new key for the
nodes, remove `node.key` first. Their old certificate stays valid, as it always did.
