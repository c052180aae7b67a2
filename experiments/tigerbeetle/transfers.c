// Prints a transactions file that both systems can run: cash transfers, with one account in 30% of them.
//
// Account 1 is the hot one, and pays as often as it is paid. The others are drawn by a Zipf law, which with a
// skew of 0 is uniform. Everybody starts with enough that no transfer fails, but each is still checked.

#include <math.h>
#include <stdio.h>
#include <stdlib.h>

#define HOT_ACCOUNT 1
#define HOT_SHARE 0.3
// The most accounts that one transaction may open, or issue to.
#define RANGE_ACCOUNTS_MAX 1000
// Millions of times the mean amount, and yet the supply stays below 2^63 with ACCOUNTS_MAX accounts.
#define ISSUED 100000000000L
#define ACCOUNTS_MAX 90000000
#define AMOUNT_MAX 100000
// A prime above ACCOUNTS_MAX, so multiplying by it scatters the ranks over all the accounts.
#define SCATTER 2654435761L

static long accounts;
static double skew;

static long draw_client(void) {
    long clients = accounts - 1;
    double power = 1 - skew;
    long rank = pow(1 + drand48() * (pow(clients + 1, power) - 1), 1 / power);
    return HOT_ACCOUNT + 1 + rank * SCATTER % clients;
}

static void print_setup(void) {
    puts("{\"op\":\"list_asset\",\"by\":0,\"asset\":1,\"symbol\":\"CASH\",\"kind\":\"cash\"}");
    for (long first = 1; first <= accounts; first += RANGE_ACCOUNTS_MAX) {
        long left = accounts - first + 1, count = left < RANGE_ACCOUNTS_MAX ? left : RANGE_ACCOUNTS_MAX;
        printf("{\"op\":\"open_accounts\",\"by\":0,\"first\":%ld,\"count\":%ld,\"broker\":1,\"class\":0}\n", first, count);
        printf("{\"op\":\"issue\",\"by\":0,\"asset\":1,\"first\":%ld,\"count\":%ld,\"amount\":%ld}\n", first, count, ISSUED);
    }
}

static void print_transfer(void) {
    double draw = drand48();
    long from = draw < HOT_SHARE / 2 ? HOT_ACCOUNT : draw_client();
    long to = draw >= 1 - HOT_SHARE / 2 ? HOT_ACCOUNT : from;
    while (to == from) to = draw_client();
    long amount = 1 + lrand48() % AMOUNT_MAX;
    printf("{\"op\":\"transfer\",\"by\":0,\"from\":%ld,\"to\":%ld,\"asset\":1,\"amount\":%ld}\n", from, to, amount);
}

int main(int argc, char **argv) {
    if (argc == 4 || argc == 5) accounts = atol(argv[1]), skew = atof(argv[3]);
    if (accounts < 3 || accounts > ACCOUNTS_MAX || !(skew >= 0 && skew < 1)) {
        fprintf(stderr, "usage: transfers ACCOUNTS TRANSFERS SKEW [SEED], with 3 to %d accounts and 0 <= SKEW < 1\n", ACCOUNTS_MAX);
        return 2;
    }
    srand48(argc == 5 ? atol(argv[4]) : 1);
    print_setup();
    for (long left = atol(argv[2]); left > 0; left--) print_transfer();
}
