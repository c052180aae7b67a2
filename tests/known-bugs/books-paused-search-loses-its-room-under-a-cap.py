"""While a clerk's search for a part pauses, a younger sale of the same bond takes the room under the rule's cap.

There are only two instructions. The older is divisible, and 100 units of it would fill the buyer's cap on holdings.
`settle_part` pauses, and `pop_ready` lets any ready one go first, also in the same bond. Precedence covers only funds,
so the older one, with the earlier settlement date, gets nothing.

Promise 230: the oldest goes first. CONTROL=1 makes the rule cheap, so that the search does not pause.
"""

from capped_bond import DATE, EARLIER, begin, deal, verdict
from scene import CONTROL, main


def scenario(venue):
    begin(venue, [(7, 12), (7, 13), (1, 14)], 1 if CONTROL else 100_000)
    older = deal(12, 14, 1, 7, 1_234_567, EARLIER, cash_amount=1_234_567, partial=True)
    venue.must(1, [older, deal(13, 14, 1, 7, 100, DATE, cash_amount=100)])
    return verdict(venue)


main(scenario)
