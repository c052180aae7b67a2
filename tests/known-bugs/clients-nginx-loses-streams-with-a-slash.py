"""Behind nginx, set up as the guide says, a stream whose name has a slash is `not_found` (promises 272, 36 and 37).

The API allows such a name, written with %2F. nginx decodes that, so an applied payment's lookup says `not_found`,
and the stream cannot be opened again. In a correct system both answer as they do without nginx. The locations are
taken from docs/operators/proxies.md, so the guide, the client or the gateway may be mended. With CONTROL=1 the name
has a hyphen.
"""

import re
from pathlib import Path

from clients_scenes import CONTROL, nginx

from clients import main, python_client, transfer

NAME = "desk-7" if CONTROL else "desk/7"


def scene(venue):
    keelhaul = python_client()
    guide = re.search(r"```nginx\n.*?( +location .*?)\n}\n```", Path("docs/operators/proxies.md").read_text(), re.S)[1]
    url = nginx(venue, guide.replace("127.0.0.1:7400", venue.gateways[0].removeprefix("http://")))
    client = keelhaul.Client([url + "/venue"], venue.keys["1"])
    [paid] = client.stream(NAME, next=1).submit([transfer(1, 2, 5)])

    def answer(ask):
        try:
            return ask()
        except keelhaul.Error as failure:
            return str(failure)

    told = answer(lambda: client.stream_entry(NAME, 1).seq), answer(lambda: client.stream(NAME).next)
    if told != (paid.seq, 2):
        return f"number 1 of {NAME!r} is transaction {paid.seq}, but its lookup and the stream's position give {told}"


main(scene)
