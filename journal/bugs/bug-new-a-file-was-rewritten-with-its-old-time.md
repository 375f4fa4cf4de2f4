# A file was rewritten with its old time

**Found by:** a review of the known limits.

**Showed as:** A load took rows from bytes that its checksum was not of, if the file was rewritten with the same length and time of modification.

**Cause:** Any program can set that time back.

**Fix:** The load watches the time of the file's last change of status, which none can.

**Test:** `test_a_load_stops_if_its_file_is_written_anew_with_the_same_length_and_time`.

**Cost:** A `chmod` or a rename of the file stops its load too. The next run goes on.
