"""A younger sale settles before an older, funded one in the same bond, and takes its room under the rule's cap.

Both wait in a slow rule's backlog, and each would fill the buyer's cap on holdings. The younger one's seller then buys
another bond. That purchase waits behind the sale, so `pop_ready` tries the sale ahead of its turn. Precedence covers
only funds, so the older one, with the earlier settlement date, is then denied.

Promise 230: the oldest goes first. CONTROL=1 leaves the purchase out.
"""

from capped_bond import DATE, EARLIER, begin, deal, verdict
from scene import CONTROL, main


def scenario(venue):
    begin(venue, [(7, 10), (7, 12), (7, 13), (8, 15), (1, 13)], 1_000_000)
    for first in (0, 2_000):
        venue.must(1, [deal(10, 11, first + it, 7, 101, EARLIER) for it in range(2_000)])
    venue.must(1, [deal(12, 14, 1, 7, 100, EARLIER)])
    venue.must(1, [deal(13, 14, 1, 7, 100, DATE)])
    if not CONTROL:
        venue.must(1, [deal(15, 13, 1, 8, 1, DATE, cash_amount=1)])
    return verdict(venue)


main(scenario)
