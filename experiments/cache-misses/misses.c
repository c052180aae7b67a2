// What the first touch of 2 MiB costs, and a cache miss alone and among many, on huge pages and on small ones.
//
//     cc -O2 misses.c -o misses && ./misses
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

enum { REGIONS = 2048, REGION_BYTES = 2 << 20, BATCH_MAX = 256 };

static double now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

static int ascending(const void *one, const void *other) {
    return *(const double *)one > *(const double *)other ? 1 : -1;
}

static size_t next_line(uint64_t *random) {
    *random = *random * 6364136223846793005u + 1442695040888963407u;
    return *random >> 32 & ~(size_t)63;
}

static void time_first_touches(char *memory) {
    double times[REGIONS];
    for (size_t region = 0; region < REGIONS; region++) {
        double began = now_ns();
        for (size_t offset = 0; offset < REGION_BYTES; offset += 4096) memory[region * REGION_BYTES + offset] = 0;
        times[region] = (now_ns() - began) / 1e6;
    }
    qsort(times, REGIONS, sizeof *times, ascending);
    printf("  the first touch of 2 MiB: median %.1f ms, longest %.1f\n", times[REGIONS / 2], times[REGIONS - 1]);
}

static void time_misses(char *memory) {
    const int alone = 3000000, together = 20000000;
    uint64_t random = 1;
    double began = now_ns();
    for (int miss = 0; miss < alone; miss++) {
        size_t line = next_line(&random);
        random += memory[line];
    }
    printf("  a miss that the next depends on: %.0f ns\n", (now_ns() - began) / alone);
    for (int batch = 16; batch <= BATCH_MAX; batch *= 4) {
        began = now_ns();
        for (int done = 0; done < together; done += batch) {
            size_t lines[BATCH_MAX];
            for (int nth = 0; nth < batch; nth++) __builtin_prefetch(memory + (lines[nth] = next_line(&random)));
            for (int nth = 0; nth < batch; nth++) memory[lines[nth]]++;
        }
        printf("  one of %d prefetched together: %.0f ns\n", batch, (now_ns() - began) / together);
    }
}

int main(void) {
    const size_t bytes = (size_t)REGIONS * REGION_BYTES;
    for (int is_huge = 1; is_huge >= 0; is_huge--) {
        char *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (memory == MAP_FAILED) return perror("mmap"), 1;
        madvise(memory, bytes, is_huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
        puts(is_huge ? "huge pages" : "small pages");
        time_first_touches(memory);
        time_misses(memory);
        munmap(memory, bytes);
    }
}
