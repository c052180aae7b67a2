// Charges for the worst loss when the yield curve moves. Each step prices the bond under one move of the curve.
#include "rule.h"

enum { PAYMENTS = 6, PAR = 256000000 };

// The curve's points, by months to run, with yields in basis points.
static const struct {
    int16_t months, yield;
} CURVE[] = {{0, 380},  {1, 385},  {3, 392},   {6, 401},   {12, 410},  {24, 404},  {36, 398},  {60, 402},
             {84, 411}, {120, 425}, {180, 441}, {240, 455}, {300, 459}, {360, 461}, {480, 458}, {600, 452}};

static int yield_at(int months) {
    int low = 0;
    for (int half = COUNT(CURVE) / 2; half > 0; half /= 2) low += CURVE[low + half].months <= months ? half : 0;
    int rise = CURVE[low + 1].yield - CURVE[low].yield, run = CURVE[low + 1].months - CURVE[low].months;
    return CURVE[low].yield + rise * (months - CURVE[low].months) / run;
}

static int shift(int size, int months) { return (void)months, size; }
static int twist(int size, int months) { return size * (months - 120) / 240; }
static int bend(int size, int months) { return size * (months < 120 ? months : 240 - months) / 120; }
static int (*const MOVES[])(int, int) = {shift, twist, bend};

static int64_t assess(struct deal *deal, uint32_t scenarios) {
    int period = 6 + deal->asset % 48;
    int64_t coupon = coupon_bps(deal->asset) * (PAR / 10000) * period / 12, worst = PAR;
    for (uint32_t scenario = 0; scenario < scenarios; scenario++) {
        int size = (int)(draw(deal) >> 24) - 128;
        int64_t value = PAR;
        for (int months = PAYMENTS * period; months > 0; months -= period) {
            int yield = yield_at(months) + MOVES[scenario % COUNT(MOVES)](size, months);
            value = (value + coupon) * 120000 / (120000 + yield * period);
        }
        if (value < worst) worst = value;
    }
    return deal->quantity / 1000 * ((PAR - worst) >> 8) / 1000000;
}
