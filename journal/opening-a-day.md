# Opening a day exactly once

**The problem.** `declare` pays whatever rate it is given, and nothing in the state says that a bond's coupon was paid. A command that opens a day must declare each coupon once, though it is killed,
is run twice, runs on two machines at once, or meets an issuer without the cash. With a million assets, one popular date has far more due bonds than fit in a request.

## Where it keeps its place

| option | why not |
|---|---|
| Write a file, and `submit` it under the date's name | The file depends on the state, so a second run makes another file, and is refused. A short issuer needs a second file. |
| A note on the operator's disk | It is lost with the machine, and wrong after a recovery. |
| A new row for "paid through" | It changes what level 2 means, which other implementations are held to. |
| **The bond's record date** | Chosen. It is announced before the date moves, and the `declare` replaces it. It is recovered with the payments, and suspends an unpaid bond, so late payment finds the same holders. |

Our first guess was to send `set_date`, and then `announce` and `declare` in pairs. A run that dies after the first request then leaves bonds that look paid, and that trade before their coupon is declared.
So all announcements come first.

## Two ways in which that still paid twice

We first announced the coupon date itself.

**A late announcement.** The venue may announce today. So a second run that planned before the first had declared would announce the date again, and declare again.
All runs now share one stream, and each reads its position before it reads anything else. Any request of another run then takes the numbers that this one needs.
A stream for each date is not enough, since runs for Saturday and for Monday both announce Saturday. Nor may requests be pipelined: a second one could follow the other run's first.

**A call on a coupon date.** The operator announces today again, the call's `declare` fails, and the state now equals that of an unpaid coupon.
Our first answer was to search the command's own stream for what it had declared that day. A review still got 40,000 for a coupon of 20,000, by declaring the late coupon by hand.
The log or the issuer's statement would show every `declare`, but a day can have billions of entries, and an issuer millions of payouts.

The marker is now the day *before* the payment. Once the payment is due, that date is past and nobody can announce it. So if it still stands, nothing was declared since, and the search is deleted.
A record date on the coupon date itself stays ambiguous, and is left to the operator. The price is an announcement for every coupon, and some seconds of suspension when over 999 bonds are due.

**A `declare` on the eve.** That marker can be today. While the declares shared a request with `set_date`, they succeeded even if it failed, and the next run paid again.
They now wait for its result, which suspends due bonds for one request. `atomic` cannot hold these operations. A `declare` by hand on the eve is noticed only if it names a later coupon's date.
An announced call looks the same, so that is `in_doubt`, and not skipped.

## At a million bonds

`benchmarks/open-day.py`, beside 5,000 transactions a second, on a development build and nine cores of a busy machine. These are single runs from before the marker moved, with the same number of transactions as now.

| due bonds | seconds, without and with clerks | brokers' p99 in ms, likewise |
|--:|--:|--:|
| 0 | 4.2, 6.2 | 63, 228 |
| 50,000 | 5.7, 7.3 | 154, 274 |
| 150,000 | 7.2, 8.8 | 83, 139 |

An earlier run with clerks had 56 ms with none due, and 352 ms with 50,000. Nothing was refused. Most of the time goes to reading all the assets, a page after another.
The waits do not grow with the number due, and are too noisy to show whether 200 ms is kept. That needs a quiet machine.

## The rate

It is rounded up, at one part in 10^12, because each holder's payment is rounded down. Rounded down, 4% a year pays 9,999 a month on 3,000,000.
Regular coupons are equal under both day counts. By `days360`, a bond that pays at the end of February and of August would pay 178 and 183 days' interest, where its holders expect two halves.

## What lost

Refusing the whole day while an issuer is short, or while an agent has another record date on a due bond, is simpler to explain. But any issuer could then stop the venue.
Trying every `declare` and reading the statuses needs no balances, but shows nothing beforehand, and a dry run holds only one request.
