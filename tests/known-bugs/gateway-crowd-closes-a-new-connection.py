"""A new connection is closed if a crowd comes from its address before it has sent anything.

No stranger may get an honest broker refused (promise 52). With CONTROL=1 the crowd has another address.
"""

import time
from http.client import HTTPConnection

from loads import silent_crowd
from scene import CONTROL, main


def scenario(venue):
    venue.launch("--executors", 1, "--gateways", 1)
    honest = HTTPConnection(venue.gateways[0].removeprefix("http://"), timeout=10)
    honest.connect()
    source = "127.0.0.2" if CONTROL else "127.0.0.1"
    _crowd = silent_crowd(venue.gateways[0], [source], 16_000)
    time.sleep(1)
    try:
        honest.request("GET", "/v1/assets", headers={"Authorization": f"Bearer {venue.keys['1']}"})
        status = honest.getresponse().status
    except OSError as error:
        return f"the connection was closed: {error}"
    if status != 200:
        return f"the call got {status}"


main(scenario)
