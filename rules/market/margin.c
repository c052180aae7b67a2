// Charges for the first percentile of a simulated loss. Each step is one path of daily returns and changes of rating.
#include "rule.h"

enum { DAYS = 12, RATINGS = 8, BINS = 64 };

// The quantiles of a day's return in basis points, and the spread of each rating.
static const int16_t SHOCK[32] = {-215, -168, -142, -123, -108, -95, -83, -72, -63, -53, -45, -36, -28, -20, -12, -4,
                                  4,    12,   20,   28,   36,   45,  53,  63,  72,  83,  95,  108, 123, 142, 168, 215};
static const int16_t SPREAD[RATINGS] = {8, 9, 11, 14, 19, 27, 40, 64};
static const int8_t MIGRATION[32] = {1, 1, [31] = -1};
static uint32_t losses[BINS];

static int calm(int shock, int rating) { return shock * SPREAD[rating]; }
static int skewed(int shock, int rating) { return (shock < 0 ? shock * 3 / 2 : shock) * SPREAD[rating]; }
static int contagious(int shock, int rating) { return shock * SPREAD[rating] + shock * SPREAD[rating | 1] / 4; }
static int (*const REGIMES[])(int, int) = {calm, skewed, contagious};

static int clamp(int value, int count) { return value < 0 ? 0 : value >= count ? count - 1 : value; }

static int64_t assess(struct deal *deal, uint32_t paths) {
    for (uint32_t path = 0; path < paths; path++) {
        int (*regime)(int, int) = REGIMES[path % COUNT(REGIMES)];
        int rating = deal->asset % RATINGS, value = 0;
        for (int day = 0; day < DAYS; day++) {
            uint32_t random = draw(deal);
            rating = clamp(rating + MIGRATION[random >> 27], RATINGS);
            value += regime(SHOCK[random >> 8 & 31], rating);
        }
        losses[clamp(BINS / 2 + (value >> 11), BINS)]++;
    }
    int bin = 0;
    for (uint64_t seen = losses[0]; bin < BINS / 2 && seen * 100 < paths; seen += losses[bin]) bin++;
    return deal->quantity / 100000 * (BINS / 2 - bin);
}
