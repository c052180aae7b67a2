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
So all announcements come first. From a bond's second coupon on there are none, as each `declare` has set the next date.

## Two ways in which that still paid twice

**A late announcement.** The venue may announce today. So a second run that planned before the first had declared would announce the date again, and declare again.
All runs now share one stream, and each reads its position before it reads anything else. Any request of another run then takes the numbers that this one needs.
A stream for each date is not enough, since runs for Saturday and for Monday both announce Saturday. Nor may requests be pipelined: a second one could follow the other run's first.

**A call on a coupon date.** The operator announces today again, the call's `declare` fails, and the state now equals that of an unpaid coupon. So before it declares anything overdue, the command finds that date in its
own stream by bisection, and reads what it declared then. That is needed only for overdue bonds whose issuers now have the cash, so a long default costs nothing.

## The rate

It is rounded up, at one part in 10^12, because each holder's payment is rounded down. Rounded down, 4% a year pays 9,999 a month on 3,000,000.
Regular coupons are equal under both day counts. By `days360`, a bond that pays at the end of February and of August would pay 178 and 183 days' interest, where its holders expect two halves.

## What lost

Refusing the whole day while an issuer is short, or while an agent has another record date on a due bond, is simpler to explain. But any issuer could then stop the venue.
Trying every `declare` and reading the statuses needs no balances, but shows nothing beforehand, and a dry run holds only one request.
