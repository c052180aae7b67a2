// Withholds tax on the giver's gain. Each step offers one of its lots to a heap, which keeps those that are sold first.
#include "rule.h"

enum { LOTS_SOLD = 15 };

struct lot {
    int32_t cost, day;
};

static int oldest_first(const struct lot *a, const struct lot *b) { return a->day < b->day; }
static int newest_first(const struct lot *a, const struct lot *b) { return a->day > b->day; }
static int dearest_first(const struct lot *a, const struct lot *b) { return a->cost > b->cost; }
static int (*const METHODS[])(const struct lot *, const struct lot *) = {oldest_first, newest_first, dearest_first};

// The rate of tax by the size of the giver's holding.
static const struct {
    int64_t from;
    int32_t bps;
} BRACKETS[] = {{0, 10}, {1000000, 15}, {1000000000, 22}, {1000000000000, 30}};

static struct lot heap[LOTS_SOLD];

// Puts a lot in the place of the heap's root. The hole sinks to a leaf, and the lot then rises from there.
static void replace_root(struct lot lot, int (*precedes)(const struct lot *, const struct lot *)) {
    int hole = 0;
    for (int child = 1; child < LOTS_SOLD; hole = child, child = 2 * hole + 1) {
        child += precedes(&heap[child], &heap[child + 1]);
        heap[hole] = heap[child];
    }
    for (; hole > 0 && precedes(&heap[(hole - 1) / 2], &lot); hole = (hole - 1) / 2) heap[hole] = heap[(hole - 1) / 2];
    heap[hole] = lot;
}

static int64_t assess(struct deal *deal, uint32_t lots) {
    int bracket = COUNT(BRACKETS) - 1;
    while (bracket > 0 && !holds(deal->from, deal->asset, BRACKETS[bracket].from)) bracket--;
    for (uint32_t step = 0; step < lots; step++) {
        uint32_t random = draw(deal);
        replace_root((struct lot){900000 + random % 200000, random >> 20}, METHODS[(deal->from + step) % COUNT(METHODS)]);
    }
    int64_t gain = 0;
    for (int lot = 0; lot < LOTS_SOLD; lot++) gain += deal->price > heap[lot].cost ? deal->price - heap[lot].cost : 0;
    return deal->quantity / 100000 * (gain / LOTS_SOLD / 10) * BRACKETS[bracket].bps / 10000;
}
