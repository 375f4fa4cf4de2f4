// Preloaded into a node, this has the rename that ends each snapshot wait while the file $STUCK_SNAPSHOTS exists.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    int (*real)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
    while (strstr(to, ".pending") && access(getenv("STUCK_SNAPSHOTS"), F_OK) == 0) usleep(10000);
    return real(from, to);
}
