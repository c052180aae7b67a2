// Denies a movement that leaves the receiver with too much, and charges by how much cash and how many sister bonds it holds.
// The balances that it reads change all the time, so a verdict that was computed ahead of its turn is often stale.
#include "keelhaul.h"

enum { CASH = 1, FIRST_BOND = 9001, BONDS = 8, TOO_CONCENTRATED = -7 };

int64_t check(int64_t op, int64_t from, int64_t to, int64_t asset, int64_t quantity, int64_t price, int64_t param) {
    (void)price;
    if (keelhaul_holds(to, asset, 3000000 - quantity)) return TOO_CONCENTRATED;
    uint64_t score = keelhaul_balance(from, CASH) + keelhaul_class(to) + op;
    for (int bond = FIRST_BOND; bond < FIRST_BOND + BONDS; bond++) score = score * 3 + keelhaul_holds(to, bond, 1000000);
    for (int64_t round = 0; round < param * 10; round++) score = (score ^ score >> 17) * 0x2545f4914f6cdd1d + round;
    return score % 97;
}
