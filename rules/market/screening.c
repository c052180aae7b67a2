// Looks through the receiver to its beneficial owners, and charges for each one that needs a closer look. Each step
// checks one owner against a watch list and the rules of a jurisdiction.
#include "rule.h"

// The watch list is sorted, and the preprocessor writes its 1,024 entries.
#define ENTRY(n) ((n) * 4194301u + (n) * (n) % 4093u)
#define ENTRIES_4(n) ENTRY(4 * (n)), ENTRY(4 * (n) + 1), ENTRY(4 * (n) + 2), ENTRY(4 * (n) + 3)
#define ENTRIES_16(n) ENTRIES_4(4 * (n)), ENTRIES_4(4 * (n) + 1), ENTRIES_4(4 * (n) + 2), ENTRIES_4(4 * (n) + 3)
#define ENTRIES_64(n) ENTRIES_16(4 * (n)), ENTRIES_16(4 * (n) + 1), ENTRIES_16(4 * (n) + 2), ENTRIES_16(4 * (n) + 3)
#define ENTRIES_256(n) ENTRIES_64(4 * (n)), ENTRIES_64(4 * (n) + 1), ENTRIES_64(4 * (n) + 2), ENTRIES_64(4 * (n) + 3)
static const uint32_t WATCH_LIST[] = {ENTRIES_256(0), ENTRIES_256(1), ENTRIES_256(2), ENTRIES_256(3)};

// How far an owner's fingerprint is from the nearest one below it on the list.
static uint32_t distance(uint32_t owner) {
    int low = 0, high = COUNT(WATCH_LIST);
    while (high - low > 1) {
        int middle = (low + high) / 2;
        if (WATCH_LIST[middle] <= owner) low = middle;
        else high = middle;
    }
    return owner - WATCH_LIST[low];
}

static int domestic(uint32_t owner, int is_large) { return distance(owner) < 1000u << is_large; }
static int treaty(uint32_t owner, int is_large) { return distance(owner) < (is_large ? 9000 : 3000); }
static int offshore(uint32_t owner, int is_large) { return distance(owner ^ owner >> 7) < 20000u << is_large; }
static int nominee(uint32_t owner, int is_large) { return distance(owner * 40503) < 5000 && is_large; }
static int (*const JURISDICTIONS[])(uint32_t, int) = {domestic, treaty, offshore, nominee};

static int64_t assess(struct deal *deal, uint32_t owners) {
    int is_large = holds(deal->to, deal->asset, 1000000000) != 0;
    int64_t flagged = 0;
    for (uint32_t step = 0; step < owners; step++) {
        uint32_t owner = draw(deal) ^ (uint32_t)deal->to;
        flagged += JURISDICTIONS[owner >> 9 & 3](owner, is_large);
    }
    return 5 * flagged;
}
