# Containers on one host counted as machines

**Showed as:** Three containers on one host acknowledged writes, as if those were on two machines.

**Cause:** `--machine` was by default the host's name, and each container has its own.

**Fix:** In a namespace with its own host name, the default is taken from the kernel's boot id.

**Test:** `tests/operations/test_membership.py`, `test_containers_on_one_host_are_one_machine`

**Cost:** That name changes when the host reboots. A node outside any container is still not matched with one inside,
and containers with kernels of their own are not seen through. Give `--machine` there.
