/* Preloaded, this makes reads of the file FAILING_FILE give EIO for as long as the file FAILING_WHILE exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct stat failing;
static const char *flag;

__attribute__((constructor)) static void find_file(void) {
    const char *path = getenv("FAILING_FILE");
    if (path && stat(path, &failing) == 0) flag = getenv("FAILING_WHILE");
}

static int fails(int fd) {
    struct stat file;
    if (!flag || fstat(fd, &file) || file.st_ino != failing.st_ino || file.st_dev != failing.st_dev) return 0;
    if (access(flag, F_OK)) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int fd, void *into, size_t count) { return fails(fd) ? -1 : syscall(SYS_read, fd, into, count); }

ssize_t pread(int fd, void *into, size_t count, off_t offset) {
    return fails(fd) ? -1 : syscall(SYS_pread64, fd, into, count, offset);
}

ssize_t pread64(int fd, void *into, size_t count, off_t offset) { return pread(fd, into, count, offset); }
