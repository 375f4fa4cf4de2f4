# Tests took ports without looking

**Showed as:** `two_load_machines_add_up_to_one_right_report` failed once with "the cluster did not start", while dozens of other
clusters ran on the machine. It did not print the reason.

**Cause:** Not proved. The test took its ports from its process id, in the range of the Python tests, and `up` refuses a port
that is in use. So did the tests of the client.

**Fix:** They look for ports that are free, and the test prints what `up` said.

**Test:** None: the fault was in the tests.
