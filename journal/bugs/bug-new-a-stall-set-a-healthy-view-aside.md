# A stall set a healthy view aside

**Found by:** the simulation's seed 5400293 with lookups, [as recorded then](../550-did-changing-schemas-and-staged-writes-keep-the-promises.md). Its fault was afterwards cut from 20 s to 4 s, which hid the bug.

**Showed as:** The workers of all nodes stalled for over 10 s. A view that they happened to be in was set aside for good, with all that depends on it, and its reads gave 55000.

**Cause:** A step that had lasted for 10 s blamed its view, whatever it had spent them on, and any two blames set a view aside. But a step that waits for a core, a page or a disk would have waited in any view.

**Fix:** `node::tick::watchdog` reads the CPU clock of the worker's thread, and blames a view only once one step has computed for 8 s. The node is still reported as unfit after 10 s, whatever the cause.

We did not excuse blames that several nodes make at one moment, since a view that really never ends a step does just that.

**Test:** `test_a_view_in_which_a_worker_is_twice_kept_from_running_is_not_set_aside` in `tests/schemas/test_catalog.py` stops the one thread of a real node, and failed at dc1b34fc. The watchdog's own tests have a step that does compute. The simulation's stalls last up to 20 s again.

**Cost:** On a machine that gives an endless step a third of a core, its view is blamed after 30 s, and not 10. Time that the kernel charges to the thread still counts, as when a hypervisor does not report what it takes. Outside Linux the clock is that of the whole process.
