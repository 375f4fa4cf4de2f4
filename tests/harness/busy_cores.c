// Preloaded into a node, this makes up its machine's statistics. All cores are taken while the file $BUSY_CORES exists, and
// otherwise all are idle.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    static long stolen, idle;
    if (strcmp(path, "/proc/stat") != 0) {
        va_list more;
        va_start(more, flags);
        int mode = va_arg(more, int);
        va_end(more);
        int (*real)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
        return real(path, flags, mode);
    }
    *(access(getenv("BUSY_CORES"), F_OK) == 0 ? &stolen : &idle) += 1000000;
    int file = memfd_create("stat", MFD_CLOEXEC);
    for (int core = 0; core < sysconf(_SC_NPROCESSORS_CONF); core++)
        dprintf(file, "cpu%d 0 0 0 %ld 0 0 0 %ld 0 0\n", core, idle, stolen);
    lseek(file, 0, SEEK_SET);
    return file;
}
