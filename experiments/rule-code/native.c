// Times a market rule that is compiled straight from C: the best of 40 rounds, in microseconds a call.
//
//     cc -O3 -march=native -w -DRULE='"../../rules/market/margin.c"' -DSTATE=losses native.c && ./a.out 251
#include RULE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

// The compiler must not know the answers.
static volatile int64_t zero;
int64_t balance(int64_t account, int64_t asset) { return zero; }
int64_t holds(int64_t account, int64_t asset, int64_t amount) { return zero; }
int64_t class_of(int64_t account) { return zero; }
int64_t coupon_bps(int64_t asset) { return zero; }
int64_t today(void) { return zero; }
static int64_t (*volatile entry)(int64_t, int64_t, int64_t, int64_t, int64_t, int64_t, int64_t) = check;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(int count, char **words) {
    int steps = atoi(words[1]);
    double best = 1e9;
    for (int round = 0; round < 40; round++) {
        double began = now();
        for (int64_t deal = round * 1000; deal < round * 1000 + 300; deal++) {
#ifdef STATE
            memset(STATE, 0, sizeof STATE);
#endif
            entry(1, deal, 7, 2 + deal % 2000, 500000, 950000 + deal, steps);
        }
        double each = (now() - began) / 300;
        if (each < best) best = each;
    }
    printf("%.1f\n", best);
}
