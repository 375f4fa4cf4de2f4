// Keeps the first worker in a read of /proc/self/statm for as long as the file $HELD_WORKER exists, and writes to that
// file once it has caught it there.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *to, size_t count, off64_t at) {
    char thread[17] = {0}, link[64], path[256] = {0};
    prctl(PR_GET_NAME, thread);
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (!strcmp(thread, "worker 0") && readlink(link, path, 255) > 0 && strstr(path, "/statm")) {
        int held = open(getenv("HELD_WORKER"), O_WRONLY);
        if (held >= 0 && write(held, "held", 4) == 4 && close(held) == 0)
            while (access(getenv("HELD_WORKER"), F_OK) == 0) usleep(10000);
    }
    return syscall(SYS_pread64, file, to, count, at);
}
