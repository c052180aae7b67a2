// What a rule in C can ask of the venue, and the function that it must define. docs/issuers/writing-rules.md is the guide.
//
// An account or an asset that does not exist, or lacks the field, gives 0.
#pragma once
#include <stdint.h>

#define KEELHAUL_IMPORT(name) __attribute__((import_module("keelhaul"), import_name(#name)))

// An exact balance changes with every movement, and the rule then runs again. Prefer keelhaul_holds.
KEELHAUL_IMPORT(balance) int64_t keelhaul_balance(int64_t account, int64_t asset);
// 1 if the balance is at least this amount, and otherwise 0.
KEELHAUL_IMPORT(holds) int64_t keelhaul_holds(int64_t account, int64_t asset, int64_t amount);
KEELHAUL_IMPORT(class) int64_t keelhaul_class(int64_t account);
// The asset's mark.
KEELHAUL_IMPORT(price) int64_t keelhaul_price(int64_t asset);
KEELHAUL_IMPORT(coupon_bps) int64_t keelhaul_coupon_bps(int64_t asset);
KEELHAUL_IMPORT(frequency) int64_t keelhaul_frequency(int64_t asset);
// How many of the bond's coupon dates lie after the business date.
KEELHAUL_IMPORT(coupons_left) int64_t keelhaul_coupons_left(int64_t asset);
// The business date, in days since 1970-01-01.
KEELHAUL_IMPORT(date) int64_t keelhaul_date(void);

// The values of `op`. A sweep counts as a transfer.
enum { KEELHAUL_TRANSFER = 1, KEELHAUL_TRADE, KEELHAUL_SUBSCRIBE, KEELHAUL_REDEEM };

// Runs before every movement of the asset. Return the charge in cash, or a negative number of your choice to deny it.
// `price` is the trade's, or else the mark, and `param` is what the venue set for this asset.
__attribute__((export_name("check")))
int64_t check(int64_t op, int64_t from, int64_t to, int64_t asset, int64_t quantity, int64_t price, int64_t param);
