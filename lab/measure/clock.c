// Prints the processor's cycles in a nanosecond, from the best of a few chains of additions. Virtual machines hide it.
#include <stdio.h>
#include <time.h>

enum { PASSES = 100, ADDITIONS = 4000000 };

int main(int step, char **unused) {
    (void)unused;
    double best = 0;
    for (long pass = 0, sum = 0; pass < PASSES; pass++) {
        struct timespec start, end;
        clock_gettime(CLOCK_MONOTONIC, &start);
#pragma GCC unroll 16
        for (int i = 0; i < ADDITIONS; i++) {
            sum += step;
            __asm__ volatile("" : "+r"(sum));
        }
        clock_gettime(CLOCK_MONOTONIC, &end);
        double rate = ADDITIONS / (1e9 * (end.tv_sec - start.tv_sec) + (end.tv_nsec - start.tv_nsec));
        if (rate > best) best = rate;
    }
    printf("%.2f\n", best);
}
