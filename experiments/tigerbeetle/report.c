// Sums up a trial as JSON, under the names that `keelhaul bench --json` uses.

#include <stdio.h>
#include <string.h>

#include "trial.h"

#define IN_TIME_US 200000
// Waits are rounded up to a multiple of this.
#define BUCKET_US 100
#define BUCKETS (PATIENCE_US / BUCKET_US + 1)

static long buckets[BUCKETS];

static double quantile_ms(double quantile, long count) {
    long bucket = 0;
    for (long seen = buckets[0]; seen < quantile * count; seen += buckets[bucket]) bucket++;
    return bucket * BUCKET_US / 1000.0;
}

// Prints the figures of `count` transfers that were due over so many seconds, and returns their p99.
static double print_summary(const struct transfer *transfers, long count, double seconds) {
    long outcomes[OUTCOME_NOT_OK + 1] = {0}, in_time = 0;
    memset(buckets, 0, sizeof buckets);
    for (const struct transfer *each = transfers; each < transfers + count; each++) {
        long wait_us = each->outcome >= OUTCOME_OK ? each->wait_us : PATIENCE_US;
        buckets[(wait_us + BUCKET_US - 1) / BUCKET_US]++;
        outcomes[each->outcome]++;
        in_time += wait_us <= IN_TIME_US;
    }
    long confirmed = outcomes[OUTCOME_OK] + outcomes[OUTCOME_NOT_OK];
    double p99_ms = quantile_ms(0.99, count);
    printf("\"rate\":%.1f,\"offered_rate\":%.1f,\"within_200ms_rate\":%.1f,", confirmed / seconds, count / seconds,
           in_time / seconds);
    printf("\"confirmed\":%ld,\"not_ok\":%ld,\"refused\":%ld,\"unknown\":%ld,", confirmed, outcomes[OUTCOME_NOT_OK],
           outcomes[OUTCOME_NEVER_SENT], outcomes[OUTCOME_UNKNOWN]);
    printf("\"p50_ms\":%.1f,\"p99_ms\":%.1f,\"max_ms\":%.1f", quantile_ms(0.5, count), p99_ms, quantile_ms(1, count));
    return p99_ms;
}

// Prints a summary for each stretch of so many seconds, and returns the worst p99.
static double print_stretches(const struct trial *trial, const char *name, long seconds) {
    const struct transfer *first = trial->transfers;
    double worst_p99_ms = 0;
    printf(",\"%s\":[", name);
    for (long second = 0; second < trial->steps * trial->step_seconds; second += seconds) {
        long count = trial->rates[second / trial->step_seconds] * seconds;
        printf(second == 0 ? "{" : ",{");
        double p99_ms = print_summary(first, count, seconds);
        printf("}");
        if (p99_ms > worst_p99_ms) worst_p99_ms = p99_ms;
        first += count;
    }
    printf("]");
    return worst_p99_ms;
}

void print_report(const struct trial *trial) {
    long sent = 0;
    for (long place = 0; place < trial->count; place++) sent += trial->transfers[place].outcome != OUTCOME_NEVER_SENT;
    printf("{");
    print_summary(trial->transfers, trial->count, trial->steps * trial->step_seconds);
    printf(",\"sustained_rate\":%.1f", trial->last_answer_us ? 1.0 * trial->answered * US_PER_SECOND / trial->last_answer_us : 0);
    printf(",\"sessions\":%ld,\"batch_mean\":%.1f", trial->sessions, trial->requests ? 1.0 * sent / trial->requests : 0);
    printf(",\"send_delay_max_ms\":%.1f", trial->send_delay_max_us / 1000.0);
    print_stretches(trial, "steps", trial->step_seconds);
    printf(",\"worst_second_p99_ms\":%.1f}\n", print_stretches(trial, "series", 1));
}
