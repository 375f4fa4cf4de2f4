// Preloaded into a node, this makes each read of a scratch file take 0.2 s, for as long as the file named by SLOW_READS exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int file, void *bytes, size_t count, off_t offset) {
    if (access(getenv("SLOW_READS"), F_OK) == 0) usleep(200000);
    return syscall(SYS_pread64, file, bytes, count, offset);
}
