// Preloaded into a node, this makes renames of snapshots fail while the file $FAILING_SNAPSHOTS exists.
// So do those of log segments that were written as drafts, unless $SPARES_LOG is set.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    int (*real)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
    if (!strstr(from, "/tables/") || access(getenv("FAILING_SNAPSHOTS"), F_OK) != 0) return real(from, to);
    if (getenv("SPARES_LOG") && strstr(strrchr(to, '/'), ".log")) return real(from, to);
    errno = EIO;
    return -1;
}
