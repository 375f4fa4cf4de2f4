# A restore was refused in silence

**Found by:** models that used the product as a newcomer would.

**Showed as:** A restore into one node that lacked `--copies 1` printed nothing for five minutes. And with credentials and an IPv6 address, `restore`, `load` and `dump` ended in "invalid dns name".

**Cause:** The client repeated refused actions without a word. It gave TLS an address with its brackets.

**Fix:** After 3 s the commands print each reason once. The brackets are taken off.

**Test:** `tests/backups/test_saving_and_restoring.py`.

**Cost:** None.
