/* Disk faults for one node of a local cluster, as a preloaded library.
 *
 * The node NAME obeys the file $DISK_FAULTS/NAME for as long as it exists. It holds one line:
 *
 *   CALLS PATH ACTION
 *
 * CALLS has r for reads, w for writes and s for syncs. PATH is part of the path of the files affected.
 * ACTION is `hang` (until the line is taken away), `slow:MILLIS`, `error:ERRNO`, or `sector:OFFSET`,
 * which fails reads of the 4 KB at OFFSET with EIO until they are written again, as a bad sector does.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define SECTOR 4096
#define HERE (-1)

static char orders[1024];

__attribute__((constructor)) static void find_orders(int argc, char **argv) {
    const char *folder = getenv("DISK_FAULTS");
    for (int i = 0; folder && i + 1 < argc; i++) {
        if (strcmp(argv[i], "--name") == 0) {
            snprintf(orders, sizeof orders, "%s/%s", folder, argv[i + 1]);
        }
    }
}

/* Copies out the action that applies to this call, if one does. */
static int action_for(char call, int fd, char action[64]) {
    char line[512] = "", calls[8], part[256], link[64], path[1024] = "";
    struct stat status;
    if (!orders[0] || fstat(fd, &status) != 0 || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) {
        return 0;
    }
    int file = syscall(SYS_openat, AT_FDCWD, orders, O_RDONLY);
    if (file < 0) {
        return 0;
    }
    syscall(SYS_read, file, line, sizeof line - 1);
    syscall(SYS_close, file);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return sscanf(line, "%7s %255s %63s", calls, part, action) == 3 && strchr(calls, call) &&
           readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

/* Returns false if the call must fail. It may shorten a read. */
static int passes(char call, int fd, off_t offset, size_t *count) {
    char action[64];
    long figure;
    int saved = errno;
    while (action_for(call, fd, action)) {
        if (strcmp(action, "hang") == 0) {
            usleep(20000);
            continue;
        }
        if (sscanf(action, "slow:%ld", &figure) == 1) {
            usleep(figure * 1000);
        } else if (sscanf(action, "error:%ld", &figure) == 1) {
            errno = figure;
            return 0;
        } else if (sscanf(action, "sector:%ld", &figure) == 1 && count) {
            off_t start = offset == HERE ? lseek(fd, 0, SEEK_CUR) : offset;
            if (start < figure + SECTOR && start + (off_t)*count > figure) {
                if (call == 'w') {
                    unlink(orders);
                } else if (start < figure) {
                    *count = figure - start;
                } else {
                    errno = EIO;
                    return 0;
                }
            }
        }
        break;
    }
    errno = saved;
    return 1;
}

#define REAL(name)                                                                                                     \
    ({                                                                                                                 \
        static __typeof__(name) *real;                                                                                 \
        real ? real : (real = dlsym(RTLD_NEXT, #name));                                                                \
    })

ssize_t read(int fd, void *bytes, size_t count) {
    return passes('r', fd, HERE, &count) ? REAL(read)(fd, bytes, count) : -1;
}

ssize_t pread64(int fd, void *bytes, size_t count, off_t offset) {
    return passes('r', fd, offset, &count) ? REAL(pread64)(fd, bytes, count, offset) : -1;
}

ssize_t write(int fd, const void *bytes, size_t count) {
    return passes('w', fd, HERE, &count) ? REAL(write)(fd, bytes, count) : -1;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off_t offset) {
    return passes('w', fd, offset, &count) ? REAL(pwrite64)(fd, bytes, count, offset) : -1;
}

int fsync(int fd) { return passes('s', fd, HERE, NULL) ? REAL(fsync)(fd) : -1; }

int fdatasync(int fd) { return passes('s', fd, HERE, NULL) ? REAL(fdatasync)(fd) : -1; }
