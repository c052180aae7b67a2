"""`init` makes a venue in three sites that the loss of one site stops, because its check leaves the mirrors out.

With `--publish never`, a batch is final only by a certificate of all mirrors but one. `--mirrors 4` puts two in the
first site. Once that is lost nothing becomes final any more, and trading ends when the backlog is full.

Promise 259. A correct `init` refuses the list, or its venue settles without any one site. CONTROL=1 has three
mirrors.
"""

import time

from log_scenes import SetUpFailed, holds_within, main, need

SITES = "127.0.1.1 site=east auto\n127.0.2.1 site=west auto\n127.0.3.1 site=far auto\n"


def scenario(venue, is_control):
    def settles():
        need(venue.serves_within(20), f"no service: {venue.last}")
        seq = int(venue.last[1]["results"][0]["seq"])
        return holds_within(40, lambda: int(venue.ask("/v1/status").get("final", 0)) >= seq)

    try:
        venue.init(SITES, "--publish=never", f"--mirrors={3 if is_control else 4}", "--slot-ms=600")
    except SetUpFailed as refusal:
        need(not is_control, refusal)
        return print(refusal)
    venue.begin(SITES)
    need(settles(), "nothing became final with all sites up")
    venue.kill([name for name, node in venue.nodes.items() if "127.0.1.1" in node["url"]])
    venue.gateways = [url for url in venue.gateways if "127.0.1.1" not in url]
    time.sleep(2)
    if not settles():
        return "without the first site, a payment is not final after 40 s, which is over 60 slots"


main(scenario)
