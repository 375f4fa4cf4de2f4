# A command crashed as it ended

**Showed as:** On a loaded machine, `deltrie dump` once finished its work and then died of SIGSEGV, in `pthread_detach`.

**Cause:** Shutting the runtime down tells its threads to end, and then detaches them. glibc reads a thread's record
just after it marks it detached, and by then the thread may have ended and unmapped it.

**Fix:** The runtime is not shut down. Its threads end with the process.

**Test:** None: the window is one instruction wide. The kernel's report of the crash named that instruction.
