// Sorts `param` simulated losses, and charges for the one at the 95th percentile. It traps for about one quantity in 500.
#include "keelhaul.h"

enum { SCENARIOS_MAX = 2000 };
static uint32_t losses[SCENARIOS_MAX];

int64_t check(int64_t op, int64_t from, int64_t to, int64_t asset, int64_t quantity, int64_t price, int64_t param) {
    (void)op, (void)from, (void)to;
    if (quantity % 499 == 0 || param > SCENARIOS_MAX) __builtin_trap();
    uint64_t draw = price * keelhaul_price(asset) + keelhaul_coupons_left(asset) + keelhaul_date();
    // This adds to the table, so memory that was left over from an earlier call would change the charge.
    for (int i = 0; i < param; i++) losses[i] += (draw = draw * 6364136223846793005u + 1) >> 44;
    for (int gap = param / 2; gap > 0; gap /= 2) {
        for (int i = gap; i < param; i++) {
            uint32_t loss = losses[i];
            int place = i;
            for (; place >= gap && losses[place - gap] > loss; place -= gap) losses[place] = losses[place - gap];
            losses[place] = loss;
        }
    }
    return quantity * losses[param * 95 / 100] >> 30;
}
