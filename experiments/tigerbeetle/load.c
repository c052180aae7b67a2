// Offers a TigerBeetle cluster open-loop load from a transactions file, as `keelhaul bench --file` does.
//
// Every transfer is *due* at a fixed time, and its wait counts from then. Each *tick* releases those that have
// come due. A *session* can have only one request in flight, so whenever one is idle it takes all that has been
// released, up to a full batch. Batches therefore grow with the load, as TigerBeetle's own clients make them.

#define _GNU_SOURCE
#include <err.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "tb_client.h"
#include "trial.h"

// The most events that one request holds.
#define BATCH_MAX 8189
// A primary has no more requests than this in its pipeline.
#define SESSIONS_MAX 8
#define LEDGER 1
#define CODE 1
// The one account that may be overdrawn. It funds the others, and comes after them so that ids only rise.
#define MINT ((tb_uint128_t)1 << 32)

struct session {
    tb_client_t client;
    tb_batch_t batch;
    bool busy;
    // The timed transfers in flight, if any.
    struct transfer *first;
    union {
        tb_account_t accounts[BATCH_MAX];
        tb_transfer_t transfers[BATCH_MAX];
    } request;
    // The bytes of the last untimed reply, and how many of its events failed.
    long reply_bytes, failed;
};

static struct session sessions[SESSIONS_MAX];
static struct trial trial = {.sessions = 1, .batch_max = BATCH_MAX};
static long accounts, issued;

// Each session answers on a thread of its own. The lock covers the sessions, the trial and what follows.
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t answered = PTHREAD_COND_INITIALIZER;
static int64_t start_us;
static long released, dispatched;
static tb_uint128_t next_id;

static int64_t clock_us(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * US_PER_SECOND + now.tv_nsec / 1000;
}

static int64_t elapsed_us(void) { return clock_us(CLOCK_MONOTONIC) - start_us; }

static long least(long one, long other) { return one < other ? one : other; }

static tb_transfer_t new_transfer(tb_uint128_t id, tb_uint128_t from, tb_uint128_t to, long amount) {
    return (tb_transfer_t){
        .id = id, .debit_account_id = from, .credit_account_id = to, .amount = amount, .ledger = LEDGER, .code = CODE};
}

static void submit(struct session *session, TB_OPERATION operation, size_t bytes) {
    session->busy = true;
    session->batch = (tb_batch_t){.operation = operation, .data = &session->request, .data_size = bytes};
    if (tb_client_submit(&session->client, &session->batch) != TB_CLIENT_SUCCESS) errx(1, "the client is closed");
}

// Gives an idle session the oldest released transfers. Those that have outlasted the patience are never sent.
static void dispatch(struct session *session) {
    int64_t now_us = elapsed_us();
    while (dispatched < released && now_us - trial.transfers[dispatched].due_us > PATIENCE_US) dispatched++;
    long count = least(released - dispatched, trial.batch_max);
    if (session->busy || count == 0) return;
    session->first = &trial.transfers[dispatched];
    for (long index = 0; index < count; index++) {
        struct transfer *each = &session->first[index];
        session->request.transfers[index] = new_transfer(next_id++, each->from, each->to, each->amount);
        each->outcome = OUTCOME_UNKNOWN;
    }
    dispatched += count;
    trial.requests++;
    submit(session, TB_OPERATION_CREATE_TRANSFERS, count * sizeof(tb_transfer_t));
}

static void record(struct transfer *transfers, const tb_create_transfer_result_t *results, long count) {
    trial.last_answer_us = elapsed_us();
    trial.answered += count;
    for (long index = 0; index < count; index++) {
        int64_t wait_us = trial.last_answer_us - transfers[index].due_us;
        if (wait_us > PATIENCE_US) continue;
        transfers[index].wait_us = wait_us;
        transfers[index].outcome = results[index].status == TB_CREATE_TRANSFER_CREATED ? OUTCOME_OK : OUTCOME_NOT_OK;
    }
}

static void on_reply(uintptr_t context, tb_batch_t *batch, uint64_t timestamp, const uint8_t *reply, uint32_t bytes) {
    (void)timestamp;
    if (batch->status != TB_BATCH_OK) errx(1, "a request failed with status %d", batch->status);
    struct session *session = (struct session *)context;
    // The results of accounts have the same layout, and the same status for success.
    const tb_create_transfer_result_t *results = (const void *)reply;
    long count = bytes / sizeof *results;
    pthread_mutex_lock(&lock);
    session->busy = false;
    if (session->first) {
        record(session->first, results, count);
    } else {
        session->reply_bytes = bytes;
        session->failed = 0;
        while (count-- > 0) session->failed += results[count].status != TB_CREATE_TRANSFER_CREATED;
    }
    // The library does not let a callback submit.
    pthread_cond_signal(&answered);
    pthread_mutex_unlock(&lock);
}

// Makes an untimed request, and waits for its reply.
static void call(struct session *session, TB_OPERATION operation, size_t bytes) {
    pthread_mutex_lock(&lock);
    submit(session, operation, bytes);
    while (session->busy) pthread_cond_wait(&answered, &lock);
    pthread_mutex_unlock(&lock);
}

static void create(TB_OPERATION operation, size_t bytes) {
    call(sessions, operation, bytes);
    if (sessions->failed > 0) errx(1, "the set-up failed: format the cluster afresh");
}

static void set_up(void) {
    tb_account_t account = {.ledger = LEDGER, .code = CODE, .flags = TB_ACCOUNT_DEBITS_MUST_NOT_EXCEED_CREDITS};
    for (long first = 1; first <= accounts; first += trial.batch_max) {
        long count = least(accounts - first + 1, trial.batch_max);
        for (long index = 0; index < count; index++) {
            account.id = first + index;
            sessions->request.accounts[index] = account;
        }
        create(TB_OPERATION_CREATE_ACCOUNTS, count * sizeof account);
    }
    sessions->request.accounts[0] = (tb_account_t){.id = MINT, .ledger = LEDGER, .code = CODE};
    create(TB_OPERATION_CREATE_ACCOUNTS, sizeof account);
    for (long first = 1; first <= accounts; first += trial.batch_max) {
        long count = least(accounts - first + 1, trial.batch_max);
        for (long index = 0; index < count; index++)
            sessions->request.transfers[index] = new_transfer(first + index, MINT, first + index, issued);
        create(TB_OPERATION_CREATE_TRANSFERS, count * sizeof(tb_transfer_t));
    }
}

// Each session registers by asking for the last transfer of the set-up. Returns whether it is there.
static bool connect_sessions(const char *addresses) {
    static const uint8_t cluster_id[16] = {0};
    for (struct session *each = sessions; each < sessions + trial.sessions; each++) {
        int status = tb_client_init(&each->client, cluster_id, addresses, strlen(addresses), (uintptr_t)each, on_reply);
        if (status != TB_INIT_SUCCESS) errx(1, "cannot make a client for %s: status %d", addresses, status);
        each->request.transfers[0].id = accounts;
        call(each, TB_OPERATION_LOOKUP_TRANSFERS, sizeof(tb_uint128_t));
    }
    return sessions->reply_bytes > 0;
}

// Returns the time of the next tick.
static int64_t release(int64_t tick_us, int64_t now_us) {
    if (now_us - tick_us > trial.send_delay_max_us) trial.send_delay_max_us = now_us - tick_us;
    while (released < trial.count && trial.transfers[released].due_us <= now_us) released++;
    return tick_us + trial.tick_us > now_us ? tick_us + trial.tick_us : now_us;
}

static void wait_for_reply_until(int64_t time_us) {
    int64_t until_us = start_us + time_us;
    struct timespec until = {until_us / US_PER_SECOND, until_us % US_PER_SECOND * 1000};
    pthread_cond_clockwait(&answered, &lock, CLOCK_MONOTONIC, &until);
}

// Returns with the lock held, so that a late reply cannot change the figures.
static void offer(void) {
    int64_t end_us = trial.transfers[trial.count - 1].due_us + PATIENCE_US;
    pthread_mutex_lock(&lock);
    // TigerBeetle's recommended ids: the time in the high 48 bits, and strictly rising.
    next_id = (tb_uint128_t)(clock_us(CLOCK_REALTIME) / 1000) << 80;
    start_us = clock_us(CLOCK_MONOTONIC);
    for (int64_t tick_us = 0, now_us = 0; now_us <= end_us; now_us = elapsed_us()) {
        if (now_us >= tick_us) tick_us = release(tick_us, now_us);
        bool busy = false;
        for (struct session *each = sessions; each < sessions + trial.sessions; each++) {
            dispatch(each);
            busy |= each->busy;
        }
        if (dispatched == trial.count && !busy) return;
        wait_for_reply_until(tick_us);
    }
}

static void plan(void) {
    for (long step = 0; step < trial.steps; step++) trial.count += trial.rates[step] * trial.step_seconds;
    struct transfer *next = trial.transfers = calloc(trial.count, sizeof *next);
    if (!next) err(1, "too many transfers");
    for (long step = 0; step < trial.steps; step++) {
        long rate = trial.rates[step];
        for (long place = 0; place < rate * trial.step_seconds; place++)
            next++->due_us = step * trial.step_seconds * US_PER_SECOND + place * US_PER_SECOND / rate;
    }
}

static long field(const char *line, const char *key) {
    const char *found = strstr(line, key);
    if (!found) errx(1, "there is no %s in %s", key, line);
    return atol(found + strlen(key));
}

// It understands only what transfers.c prints.
static void read_file(FILE *file) {
    char line[256];
    for (long place = 0; place < trial.count;) {
        if (!fgets(line, sizeof line, file)) errx(1, "the file has %ld transfers, and the load needs %ld", place, trial.count);
        if (strstr(line, "\"transfer\"")) {
            struct transfer *each = &trial.transfers[place++];
            each->from = field(line, "\"from\":");
            each->to = field(line, "\"to\":");
            each->amount = field(line, "\"amount\":");
        } else if (strstr(line, "\"issue\"")) {
            accounts += field(line, "\"count\":");
            issued = field(line, "\"amount\":");
        }
    }
}

static long number(const char *text, long max, const char *name) {
    long value = atol(text);
    if (value < 1 || value > max) errx(2, "%s must be from 1 to %ld", name, max);
    return value;
}

// Returns the addresses.
static const char *parse_arguments(int argc, char **argv) {
    const char *usage = "usage: load [-s SESSIONS] [-b BATCH] [-t TICK_MS] ADDRESSES RATE[,RATE...] SECONDS < FILE";
    for (int option; (option = getopt(argc, argv, "s:b:t:")) != -1;) {
        if (option == 's') trial.sessions = number(optarg, SESSIONS_MAX, "SESSIONS");
        else if (option == 'b') trial.batch_max = number(optarg, BATCH_MAX, "BATCH");
        else if (option == 't') trial.tick_us = 1000 * number(optarg, 1000, "TICK_MS");
        else errx(2, "%s", usage);
    }
    if (argc - optind != 3) errx(2, "%s", usage);
    long peak_rate = 0;
    for (char *rest = argv[optind + 1], *text; (text = strsep(&rest, ","));) {
        if (trial.steps == STEPS_MAX) errx(2, "there may be at most %d rates", STEPS_MAX);
        long rate = trial.rates[trial.steps++] = number(text, 100000000, "RATE");
        if (rate > peak_rate) peak_rate = rate;
    }
    trial.step_seconds = number(argv[optind + 2], 100000, "SECONDS");
    // The tick of `keelhaul bench`: a millisecond for each 100,000 a second, from 3 to 10.
    if (!trial.tick_us) trial.tick_us = 1000 * (peak_rate < 300000 ? 3 : least(peak_rate / 100000, 10));
    return argv[optind];
}

int main(int argc, char **argv) {
    const char *addresses = parse_arguments(argc, argv);
    plan();
    read_file(stdin);
    if (!connect_sessions(addresses)) set_up();
    offer();
    print_report(&trial);
}
