// Preloaded into a node, this makes syncs queue, and take SLOW_DISK_S seconds each, for as long as the file named by SLOW_DISK exists.

#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int slowly(long call, int file) {
    static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
    long long ms = 1000 * atof(getenv("SLOW_DISK_S"));
    struct timespec delay = {ms / 1000, ms % 1000 * 1000000};
    pthread_mutex_lock(&disk);
    if (access(getenv("SLOW_DISK"), F_OK) == 0) nanosleep(&delay, NULL);
    pthread_mutex_unlock(&disk);
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
