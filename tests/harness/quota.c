// Preloaded into a node, this makes the size of its file system act as a user's quota: free space does not show it,
// and a write that passes it fails with EDQUOT.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stddef.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static long as_quota(long result) {
    if (result < 0 && errno == ENOSPC) errno = EDQUOT;
    return result;
}

ssize_t write(int file, const void *bytes, size_t count) { return as_quota(syscall(SYS_write, file, bytes, count)); }

ssize_t writev(int file, const struct iovec *pieces, int count) {
    return as_quota(syscall(SYS_writev, file, pieces, count));
}

int posix_fallocate(int file, off_t offset, off_t count) {
    return as_quota(syscall(SYS_fallocate, file, 0, offset, count)) < 0 ? errno : 0;
}

int fstatvfs(int file, struct statvfs *answer) {
    int (*real)(int, struct statvfs *) = dlsym(RTLD_NEXT, "fstatvfs");
    int result = real(file, answer);
    answer->f_blocks = answer->f_bavail = 1 << 28;
    return result;
}
