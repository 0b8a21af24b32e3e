/* Records what a ledger node has made durable, as a preloaded library, so that a check can take the rest away.
 *
 * Each sync under a `data` folder leaves $DURABLE/INODE-BIRTH: a file's bytes, or a folder's names with the same ids.
 * The copy is taken before the sync and counts after it. A sync takes up to $SYNC_MILLIS more, and 1 in 50 ten times
 * that. With $DURABLE_ROLE, it records the folders whose path has that text, in place of the ledger's.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define LOCKS 251

static pthread_mutex_t locks[LOCKS];

static int identify(int folder, const char *name, char id[64], struct statx *status) {
    if (statx(folder, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, status) != 0) {
        return 0;
    }
    return snprintf(id, 64, "%llu-%lld.%u", status->stx_ino, status->stx_btime.tv_sec, status->stx_btime.tv_nsec);
}

static void copy(const char *link, int is_folder, int to) {
    char id[64];
    struct statx status;
    if (!is_folder) {
        int from = open(link, O_RDONLY);
        while (sendfile(to, from, NULL, 1 << 30) > 0) {
        }
        close(from);
        return;
    }
    DIR *folder = opendir(link);
    for (struct dirent *entry; folder && (entry = readdir(folder));) {
        if (strcmp(entry->d_name, ".") && strcmp(entry->d_name, "..") &&
            identify(dirfd(folder), entry->d_name, id, &status)) {
            dprintf(to, "%c %s %s\n", S_ISDIR(status.stx_mode) ? 'd' : 'f', id, entry->d_name);
        }
    }
    if (folder) {
        closedir(folder);
    }
}

static int record(int fd) {
    const char *records = getenv("DURABLE"), *millis = getenv("SYNC_MILLIS");
    const char *role = getenv("DURABLE_ROLE") ? getenv("DURABLE_ROLE") : "-ledger-";
    char link[64], path[1024] = "", id[64], kept[1100], draft[1200];
    struct statx status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!records || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/data/") || !strstr(path, role) ||
        !identify(fd, "", id, &status)) {
        return syscall(SYS_fsync, fd);
    }
    snprintf(kept, sizeof kept, "%s/%s", records, id);
    snprintf(draft, sizeof draft, "%s.draft", kept);
    pthread_mutex_t *lock = &locks[status.stx_ino % LOCKS];
    pthread_mutex_lock(lock);
    int to = open(draft, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    copy(link, S_ISDIR(status.stx_mode), to);
    close(to);
    usleep(random() % (1 + 1000 * atol(millis ? millis : "0")) * (random() % 50 ? 1 : 10));
    int result = rename(draft, kept);
    pthread_mutex_unlock(lock);
    return result;
}

int fsync(int fd) { return record(fd); }

int fdatasync(int fd) { return record(fd); }
