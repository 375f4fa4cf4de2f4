// Preloaded, it makes a process's clocks and waits run SLOW times slower. Its CPU clocks stay real.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <time.h>
#define NEXT(name) static long (*next)(); if (!next) next = dlsym(RTLD_NEXT, #name)
typedef struct timespec T;
static T scaled(const T *t, int by, int over) {
    __int128 ns = ((__int128)t->tv_sec * 1000000000 + t->tv_nsec) * by / over;
    return ns >> 63 ? *t : (T){(long)ns / 1000000000, (long)ns % 1000000000};
}
int clock_gettime(clockid_t id, T *t) {
    NEXT(clock_gettime);
    int failed = next(id, t);
    if (!failed && id >= 0 && id != CLOCK_PROCESS_CPUTIME_ID && id != CLOCK_THREAD_CPUTIME_ID) *t = scaled(t, 1, SLOW);
    return failed;
}
int nanosleep(const T *t, T *left) { NEXT(nanosleep); T s = scaled(t, SLOW, 1); return next(&s, 0); }
int clock_nanosleep(clockid_t id, int flags, const T *t, T *left) { NEXT(clock_nanosleep); T s = scaled(t, SLOW, 1); return next(id, flags, &s, 0); }
int epoll_wait(int fd, void *events, int most, int ms) { NEXT(epoll_wait); return next(fd, events, most, ms > 0 && ms < 1 << 24 ? ms * SLOW : ms); }
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    NEXT(syscall);
    T s;
    int op = b & FUTEX_CMD_MASK;
    if (number == SYS_futex && d && (op == FUTEX_WAIT || op == FUTEX_WAIT_BITSET)) s = scaled((T *)d, SLOW, 1), d = (long)&s;
    return next(number, a, b, c, d, e, f);
}
