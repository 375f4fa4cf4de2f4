// Preloaded into a node, this makes every sync take 1.5 s for as long as the file named by SLOW_DISK exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int slowly(long call, int file) {
    if (access(getenv("SLOW_DISK"), F_OK) == 0) usleep(1500000);
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
