/* A frozen file system, as a preloaded library. As under fsfreeze, calls that would change it wait, and reads go on.
 *
 * Calls on paths that start with $FROZEN_FOLDER wait for as long as the file $FROZEN_WHILE exists.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static void await_thaw(const char *path) {
    const char *folder = getenv("FROZEN_FOLDER"), *flag = getenv("FROZEN_WHILE");
    while (folder && flag && strncmp(path, folder, strlen(folder)) == 0 && access(flag, F_OK) == 0) {
        usleep(20000);
    }
}

#define OPEN(name)                                                                                                     \
    int name(const char *path, int flags, ...) {                                                                       \
        va_list more;                                                                                                  \
        va_start(more, flags);                                                                                         \
        mode_t mode = va_arg(more, mode_t);                                                                            \
        va_end(more);                                                                                                  \
        if (flags & O_CREAT) {                                                                                         \
            await_thaw(path);                                                                                          \
        }                                                                                                              \
        return REAL(name)(path, flags, mode);                                                                          \
    }

OPEN(open)
OPEN(open64)

int unlink(const char *path) {
    await_thaw(path);
    return REAL(unlink)(path);
}

int mkdir(const char *path, mode_t mode) {
    await_thaw(path);
    return REAL(mkdir)(path, mode);
}
