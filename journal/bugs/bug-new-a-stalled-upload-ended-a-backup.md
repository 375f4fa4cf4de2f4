# A stalled upload ended a backup

**Found by:** a model that tested the tools from outside.

**Showed as:** S3's `RequestTimeout` for one file failed the whole backup.

**Cause:** It comes with the status 400, which the library does not retry.

**Fix:** The file is sent again, up to six times.

**Test:** `tests/backups/test_s3_answers.py`, against a stand-in.

**Cost:** The library gives S3's code only in an error's text.
