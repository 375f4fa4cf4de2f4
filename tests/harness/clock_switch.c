// The time of day is an hour earlier while the file $CLOCK_IS_BACK exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    const char *file = clock == CLOCK_REALTIME ? getenv("CLOCK_IS_BACK") : 0;
    if (file && !access(file, F_OK)) now->tv_sec -= 3600;
    return result;
}
