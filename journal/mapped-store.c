// How long the thread that bids is held by saving a win: a store into a mapped file, or a hand-over to a writer.
// cc -O2 -pthread mapped-store.c && ./a.out FILE mapped|thread. 5,000 wins a second for 10 s, and a sync every 10 ms.
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { WINS = 50000, BYTES = 128 };
static int file;
static sem_t wanted;
static char win[BYTES];
static double came[WINS], held[WINS], saved[WINS];

static double micros(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static void *keep_syncing(void *unused) {
    while (fdatasync(file) == 0) {
        usleep(10000);
    }
    return unused;
}

static void *keep_writing(void *unused) {
    for (int i = 0; i < WINS && sem_wait(&wanted) == 0 && write(file, win, BYTES) == BYTES; i++) {
        saved[i] = micros() - came[i];
    }
    return unused;
}

static int compare(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static void report(const char *name, double *times) {
    qsort(times, WINS, sizeof *times, compare);
    printf("%s: median %.1f, p99 %.0f, p99.9 %.0f, most %.0f us. ", name, times[WINS / 2], times[WINS / 100 * 99],
           times[WINS / 1000 * 999], times[WINS - 1]);
}

int main(int count, char **words) {
    int mapped = count > 2 && !strcmp(words[2], "mapped");
    file = open(words[1], O_RDWR | O_CREAT | O_TRUNC, 0600);
    for (int i = 0; mapped && i < WINS && write(file, win, BYTES) == BYTES; i++) {
    }
    fsync(file);
    char *map = mmap(NULL, WINS * BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
    pthread_t syncer, writer;
    sem_init(&wanted, 0, 0);
    pthread_create(&syncer, NULL, keep_syncing, NULL);
    pthread_create(&writer, NULL, keep_writing, NULL);
    for (int i = 0; i < WINS; i++, usleep(140)) {
        came[i] = micros();
        if (mapped) {
            memset(map + i * BYTES, 1, BYTES);
            saved[i] = micros() - came[i];
        } else {
            sem_post(&wanted);
        }
        held[i] = micros() - came[i];
    }
    usleep(500000);
    report("held", held);
    report("saved after", saved);
    puts("");
}
