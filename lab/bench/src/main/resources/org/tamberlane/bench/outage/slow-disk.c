/* While the file $SLOW_DISK_FLAG<pid> exists, each sync takes 450 ms longer:
 * nine operations at 20 a second. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int slowly(const char *name, int file) {
    char flag[PATH_MAX];
    snprintf(flag, sizeof flag, "%s%d", getenv("SLOW_DISK_FLAG"), getpid());
    if (access(flag, F_OK) == 0) {
        usleep(450000);
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}

int fsync(int file) { return slowly("fsync", file); }

int fdatasync(int file) { return slowly("fdatasync", file); }
