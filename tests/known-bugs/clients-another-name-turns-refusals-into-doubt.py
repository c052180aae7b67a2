"""A client that dials a gateway directly, but by another name than cluster.json's, gets doubt in place of refusals.

The guide to public certificates requires such a name. The gateway takes it for a proxy, so a first and only copy that
is refused, here for a wrong key, has an unknown outcome, and so has each resend. With CONTROL=1 the name is its own.
"""

import socket

from clients_scenes import CONTROL

from clients import main, python_client, transfer


def scene(venue):
    keelhaul, resolve = python_client(), socket.getaddrinfo
    socket.getaddrinfo = lambda _, *more, **named: resolve("127.0.0.1", *more, **named)
    url = venue.gateways[0].replace("127.0.0.1", "127.0.0.1" if CONTROL else "venue.localhost")
    try:
        keelhaul.Client([url], venue.keys["1"][:-8] + "0" * 8).submit([transfer(1, 2, 1)])
    except keelhaul.Refused as refusal:
        if refusal.code != "unauthenticated":
            raise
    except keelhaul.OutcomeUnknown as doubt:
        return str(doubt)


main(scene)
