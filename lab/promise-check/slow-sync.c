// Preloaded into a node, this makes each of its syncs take a second longer.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    sleep(1);
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    sleep(1);
    return syscall(SYS_fdatasync, file);
}
