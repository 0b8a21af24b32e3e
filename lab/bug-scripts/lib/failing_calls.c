/* Fails each kind of call that a process makes on the files under $FAILING_FOLDER, once, as a preloaded library.
 *
 * A kind is the call, the path without its numbers, the thread's name without its numbers, and which of the first
 * $FAILING_DEPTH such calls of this process it is. Each is added to the file $FAILING_RECORD as it fails, so the next
 * process gets past it. Only the calls named in $FAILING_CALLS fail.
 */
#define _GNU_SOURCE
#include <ctype.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define ROOM (1 << 20)

static const char *folder, *calls;
static int depth, record = -1;
static char failed[ROOM] = "\n", seen[ROOM] = "\n";
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
    if ((folder = getenv("FAILING_FOLDER"))) {
        calls = getenv("FAILING_CALLS");
        depth = atoi(getenv("FAILING_DEPTH"));
        record = syscall(SYS_openat, AT_FDCWD, getenv("FAILING_RECORD"), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
        syscall(SYS_read, record, failed + 1, ROOM - 2);
    }
}

/* Leaves out each word that has a digit in it. */
static char *add_without_numbers(char *out, const char *text) {
    while (*text) {
        int length = 0, has_digit = 0;
        for (; isalnum(text[length]); length++) {
            has_digit |= isdigit(text[length]);
        }
        length += !length;
        if (!has_digit && *text != '-') {
            out = mempcpy(out, text, length);
        }
        text += length;
    }
    return out;
}

static int fails(const char *call, const char *path) {
    if (record < 0 || !path || strncmp(path, folder, strlen(folder)) != 0 || !strstr(calls, call)) {
        return 0;
    }
    char kind[1200], thread[17] = "";
    prctl(PR_GET_NAME, thread);
    char *end = add_without_numbers(kind + sprintf(kind, "\n%s .", call), path + strlen(folder));
    end = add_without_numbers(stpcpy(end, " "), thread);
    int is_new = 0;
    pthread_mutex_lock(&lock);
    for (int count = 1; count <= depth; count++) {
        sprintf(end, " %d\n", count);
        if (!strstr(seen, kind)) {
            strcat(seen, kind + 1);
            if ((is_new = !strstr(failed, kind))) {
                syscall(SYS_write, record, kind + 1, strlen(kind + 1));
            }
            break;
        }
    }
    pthread_mutex_unlock(&lock);
    if (is_new) {
        errno = strcmp(call, "write") == 0 || strcmp(call, "mkdir") == 0 ? ENOSPC : EIO;
    }
    return is_new;
}

static int fails_on(const char *call, int fd) {
    char link[64], path[1024] = "";
    int saved = errno;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int is_known = record >= 0 && strstr(calls, call) && readlink(link, path, sizeof path - 1) > 0;
    errno = saved;
    return is_known && fails(call, path);
}

#define WRAP(type, name, parameters, arguments, fault)                                                                 \
    type name parameters {                                                                                             \
        static type(*real) parameters;                                                                                 \
        real = real ? real : dlsym(RTLD_NEXT, #name);                                                                  \
        return fault ? (type)-1 : real arguments;                                                                      \
    }

WRAP(ssize_t, read, (int fd, void *to, size_t n), (fd, to, n), fails_on("read", fd))
WRAP(ssize_t, pread64, (int fd, void *to, size_t n, off_t at), (fd, to, n, at), fails_on("read", fd))
WRAP(ssize_t, write, (int fd, const void *from, size_t n), (fd, from, n), fails_on("write", fd))
WRAP(ssize_t, pwrite64, (int fd, const void *from, size_t n, off_t at), (fd, from, n, at), fails_on("write", fd))
WRAP(int, fsync, (int fd), (fd), fails_on("sync", fd))
WRAP(int, fdatasync, (int fd), (fd), fails_on("sync", fd))
WRAP(int, ftruncate64, (int fd, off_t size), (fd, size), fails_on("truncate", fd))
WRAP(int, rename, (const char *from, const char *to), (from, to), fails("rename", from))
WRAP(int, link, (const char *from, const char *to), (from, to), fails("link", from))
WRAP(int, unlink, (const char *path), (path), fails("delete", path))
WRAP(int, remove, (const char *path), (path), fails("delete", path))
WRAP(int, mkdir, (const char *path, mode_t mode), (path, mode), fails("mkdir", path))
WRAP(int, stat64, (const char *path, struct stat64 *to), (path, to), fails("stat", path))
WRAP(int, __xstat64, (int version, const char *path, struct stat64 *to), (version, path, to), fails("stat", path))
WRAP(int, statx, (int fd, const char *path, int flags, unsigned mask, struct statx *to), (fd, path, flags, mask, to),
     fails("stat", path))

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    return fails("open", path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

DIR *opendir(const char *path) {
    static DIR *(*real)(const char *);
    real = real ? real : dlsym(RTLD_NEXT, "opendir");
    return fails("list", path) ? NULL : real(path);
}
