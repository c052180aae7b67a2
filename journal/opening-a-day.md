# Opening a day exactly once

**The problem.** `declare` pays whatever rate it is given, and nothing in the state says that a bond's coupon was paid. A command that opens a day must declare each coupon once, though it is killed,
is run twice, runs on two machines at once, or meets an issuer without the cash. With a million assets, one popular date has far more due bonds than fit in a request.

## Where it keeps its place

| option | why not |
|---|---|
| Write a file, and `submit` it under the date's name | The file depends on the state, so a second run makes another file, and is refused. A short issuer needs a second file. |
| A note on the operator's disk | It is lost with the machine, and wrong after a recovery. |
| A new row for "paid through" | It changes what level 2 means, which other implementations are held to. |
| The bond's record date | Chosen at first. It is announced before the date moves, and the `declare` replaces it. It is recovered with the payments, and suspends an unpaid bond, so late payment finds the same holders. But anybody's `announce` or `declare` overwrites it. |
| **The history** | [Chosen in the end](#asking-the-history). |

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

The marker then became the day *before* the payment. Once the payment is due, that date is past and nobody can announce it. So if it still stands, nothing was declared since, and the search is deleted.
A record date on the coupon date itself stays ambiguous, and is left to the operator. The price is an announcement for every coupon, and some seconds of suspension when over 999 bonds are due.

**A `declare` on the eve.** That marker can be today. While the declares shared a request with `set_date`, they succeeded even if it failed, and the next run paid again.
They now wait for its result, which suspends due bonds for one request. `atomic` cannot hold these operations. A `declare` by hand on the eve is noticed only if it names a later coupon's date.
An announced call looks the same, so that is `in_doubt`, and not skipped.

## Asking the history

After those three patches a coupon that was declared by hand before its date was still paid again, and a call that was announced for a later coupon date put an ordinary coupon in doubt.
One date, which others may overwrite, cannot say both what is owed and who has declared what. Every patch had guessed the past from it.

The index now has a table of each `declare`, and of each `announce` on the command's own stream. Folded, it gives for each bond the date up to which the command has settled it, and the declares by others since.
A payment is owed if its date is later, and in doubt if there is such a `declare`. History never changes, so no interruption loses a doubt or a debt. That deleted the marker on the eve, every reading of a record date as "paid", and the announcement of each coupon but a bond's first.

| option | why not |
|---|---|
| Read the log, or a broker's feed, which has every `declare` | Half a year can hold 100 billion entries. A feed skips only blocks with no public entry. |
| The issuer's statement | It shows payouts, which may not have begun, and does not name the bond. |
| Take a `declare` with the coupon's rate for the coupon, and any other for something else | It guesses. A rate that was rounded by hand, or a call whose rate includes the coupon, would pay twice. |
| Ask only about bonds that look due | A held coupon whose record date somebody has moved would be lost in silence, as it was before. |

The operator's answer must last too. "Paid" is recorded as an `announce` without a date on the command's stream. A `declare` at rate 0 would have had the clerks visit every holder.
An answer names the last `declare` that it knew of. With only the asset's number, the same command line, run again after a further `declare` by hand, would have paid twice.

The history is read again once the date has moved, since a `declare` may fall between the plan and the announcement. After that look, any `declare` takes the record date away, and the command's own fails.
One case stays: the venue itself declares, pays and announces today again between that look and the command's `declare`. No operation of level 2 can tell that state from the one before, so it is a documented limit.

The price is a question after each call or distribution, and that the command needs the store. It reads a row for every coupon ever paid, which is 2,000,000 more each year for a million bonds.

## At a million bonds

`benchmarks/open-day.py`, beside 5,000 transactions a second, on a development build and nine cores of a busy machine. These are single runs from before the command asked the history.

| due bonds | seconds, without and with clerks | brokers' p99 in ms, likewise |
|--:|--:|--:|
| 0 | 4.2, 6.2 | 63, 228 |
| 50,000 | 5.7, 7.3 | 154, 274 |
| 150,000 | 7.2, 8.8 | 83, 139 |

An earlier run with clerks had 56 ms with none due, and 352 ms with 50,000. Nothing was refused. Most of the time goes to reading all the assets, a page after another.
The waits do not grow with the number due, and are too noisy to show whether 200 ms is kept. That needs a quiet machine.

With the history, and with clerks, one run took 3.8, 5.5 and 9.1 s, and the brokers' p99 was 172, 326 and 414 ms. Nothing was refused. Another venue shared its eight cores, so it shows only that asking costs little. That history had at most one coupon for a bond.

## The rate

It is rounded up, at one part in 10^12, because each holder's payment is rounded down. Rounded down, 4% a year pays 9,999 a month on 3,000,000.
Regular coupons are equal under both day counts. By `days360`, a bond that pays at the end of February and of August would pay 178 and 183 days' interest, where its holders expect two halves.

## What lost

Refusing the whole day while an issuer is short, or while an agent has another record date on a due bond, is simpler to explain. But any issuer could then stop the venue.
Trying every `declare` and reading the statuses needs no balances, but shows nothing beforehand, and a dry run holds only one request.
