"""A gateway that is cut off from the sequencers and the resolvers does not say `caught up`, as the log may go on.

It still reaches the archives, while the other gateway acknowledges payments. CONTROL=1 cuts nothing.
"""

import http.client
import os
import threading
import time

from log import main, new_id


def listen(venue, marks):
    connection = http.client.HTTPConnection(venue.gateways[0].removeprefix("http://"), timeout=20)
    connection.request("GET", "/v1/feed", headers={"Authorization": f"Bearer {venue.keys['1']}"})
    for line in connection.getresponse():
        if line.startswith(b": next "):
            position = int(line.split()[-1])
        elif line.startswith(b": caught up"):
            marks.append((time.monotonic(), position))


def scenario(venue):
    venue.begin()
    marks, paid = [], []
    for _ in range(10):  # Their heartbeats are spread over a second.
        threading.Thread(target=listen, args=(venue, marks), daemon=True).start()
        time.sleep(0.1)
    side = ["gateway-0", *venue.named("archive")]
    rest = [name for name in venue.named() if name not in side]
    cuts = [f'{{from = "{a}", to = "{b}"}}, {{from = "{b}", to = "{a}"}}' for a in side for b in rest]
    if os.environ.get("CONTROL") != "1":
        venue.set_faults(venue.named(), f"cuts = [{', '.join(cuts)}]")
    for _ in range(60):
        status, answer = venue.pay(new_id(), gateway=1)
        if status == 200:
            paid.append((time.monotonic(), int(answer["results"][0]["seq"])))
        time.sleep(0.1)
    late = max((said - at for said, position in marks for at, seq in paid if seq >= position), default=0)
    return late > 0.5 and f"the feed said `caught up` without a payment that was acknowledged {late:.1f} s before"


main(scenario)
