// A rule to start from: nobody may hold more than `param`, unless that is 0, and a trade pays a basis point.
#include "keelhaul.h"

enum { OVER_THE_LIMIT = -1 };

int64_t check(int64_t op, int64_t from, int64_t to, int64_t asset, int64_t quantity, int64_t price, int64_t param) {
    (void)from, (void)price;
    if (param > 0 && (quantity > param || keelhaul_holds(to, asset, param - quantity + 1))) return OVER_THE_LIMIT;
    return op == KEELHAUL_TRADE ? quantity / 10000 : 0;
}
