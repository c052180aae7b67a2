// What the market's rules share: the venue's imports, the holding limit, and a source of scenarios.
//
// The low 32 bits of a rule's `param` say how many steps of work it does. If the high bits are not 0 they name a
// dealer, and the scenarios then depend on that dealer's exact holding, so that all trades in the bond conflict.
#include <stdint.h>

#define IMPORT(name) __attribute__((import_module("keelhaul"), import_name(#name)))
IMPORT(balance) int64_t balance(int64_t account, int64_t asset);
IMPORT(holds) int64_t holds(int64_t account, int64_t asset, int64_t amount);
IMPORT(class) int64_t class_of(int64_t account);
IMPORT(coupon_bps) int64_t coupon_bps(int64_t asset);
IMPORT(date) int64_t today(void);

#define COUNT(array) ((int)(sizeof(array) / sizeof(*(array))))

enum { DENIED = -1, RETAIL = 0, BARRED = 255 };

struct deal {
    int64_t from, to, asset, quantity, price;
    uint64_t random;
};

// Each rule defines this. It gives the charge for a deal that is within the holding limit, or DENIED.
static int64_t assess(struct deal *deal, uint32_t steps);

static uint32_t draw(struct deal *deal) {
    deal->random = deal->random * 6364136223846793005u + 1442695040888963407u;
    return deal->random >> 32;
}

__attribute__((export_name("check")))
int64_t check(int64_t op, int64_t from, int64_t to, int64_t asset, int64_t quantity, int64_t price, int64_t param) {
    int64_t class = class_of(to), limit = class == RETAIL ? 100000000000 : 100000000000000000;
    if (class == BARRED || quantity > limit || holds(to, asset, limit - quantity + 1)) return DENIED;

    int64_t dealer = param >> 32;
    struct deal deal = {from, to, asset, quantity, price, op + asset * 7919 + quantity + price + today()};
    if (dealer) deal.random += balance(dealer, asset);
    return assess(&deal, (uint32_t)param);
}
