// One run of the load: what is sent, when it is due, and how long it waited.

#pragma once

#include <stdbool.h>
#include <stdint.h>

#define US_PER_SECOND 1000000L
// As in `keelhaul bench`: the load waits this long for an answer, and a miss counts as such a wait.
#define PATIENCE_US (10 * US_PER_SECOND)
#define STEPS_MAX 64

enum outcome { OUTCOME_NEVER_SENT, OUTCOME_UNKNOWN, OUTCOME_OK, OUTCOME_NOT_OK };

struct transfer {
    int64_t due_us;
    uint32_t from, to, amount;
    uint32_t wait_us;
    enum outcome outcome;
};

struct trial {
    long rates[STEPS_MAX];
    long steps, step_seconds;
    long sessions, batch_max, tick_us;
    // In the order in which they are due.
    struct transfer *transfers;
    long count;
    long requests, answered;
    int64_t last_answer_us;
    // The longest that the load itself overslept a tick.
    int64_t send_delay_max_us;
};

void print_report(const struct trial *trial);
