# A slow link failed backups and restores

**Found by:** a model that tested backups from outside.

**Showed as:** Over 10 Mbit/s, twelve workers could make no backup of 190 MB to S3, and a restore of 18 MB gave up after five minutes.

**Cause:** Limits that were meant for small requests applied to transfers that share one link. A request to S3 had 30 s. A restore's pings had 3 s, and waited behind its own batches.

**Fix:** A transfer to or from S3 has 20 minutes. A load or a restore gives a ping the 60 s that a batch has. It still leaves a node as soon as the cluster evicts that.

**Test:** `tests/backups/test_slow_transfers.py`.

**Cost:** A transfer that hangs is noticed that much later. A backup still needs 56 kbit/s a worker, and a restore with all eight streams about 2.3 Mbit/s; both are computed, not measured.
