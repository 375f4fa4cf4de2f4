// Preloaded into a node, this has all its writes to files share 10 MB a second, in the order of their coming.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static ssize_t paced(int file, ssize_t bytes) {
    static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
    static double free_at;
    struct stat about;
    struct timespec now;
    if (bytes <= 0 || file <= 2 || fstat(file, &about) || !S_ISREG(about.st_mode)) return bytes;
    clock_gettime(CLOCK_MONOTONIC, &now);
    double seconds = now.tv_sec + now.tv_nsec / 1e9;
    pthread_mutex_lock(&disk);
    double done = free_at = (free_at > seconds ? free_at : seconds) + bytes / 10e6;
    pthread_mutex_unlock(&disk);
    usleep(1e6 * (done - seconds));
    return bytes;
}

#define PACED(name, parameters, ...) ssize_t name parameters { \
    static ssize_t (*real) parameters; \
    if (!real) real = dlsym(RTLD_NEXT, #name); \
    return paced(file, real(file, __VA_ARGS__)); }
PACED(write, (int file, const void *data, size_t bytes), data, bytes)
PACED(pwrite64, (int file, const void *data, size_t bytes, off64_t at), data, bytes, at)
PACED(writev, (int file, const struct iovec *pieces, int count), pieces, count)
PACED(pwritev64, (int file, const struct iovec *pieces, int count, off64_t at), pieces, count, at)
