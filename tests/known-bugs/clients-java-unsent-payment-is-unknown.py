"""Where connections time out, as behind a firewall, the Java client calls a payment that never left
`OutcomeUnknown`.

docs/brokers/connecting.md (promises 270 and 267): "A payment that never got a connection is refused with
`unavailable`", and the error names the URL. Python and Go do that. With CONTROL=1 the port refuses connections.
"""

import socket

from clients_scenes import CONTROL

from clients import Driver, languages, main


def scene(venue):
    # Once a port's backlog is full, the system drops further attempts in silence.
    port, fillers = socket.create_server(("127.0.0.1", 0), backlog=0), [socket.socket() for _ in range(4)]
    for filler in fillers:
        filler.setblocking(False)
        filler.connect_ex(port.getsockname())
    file = venue.cluster_file("silent.json", [f"http://127.0.0.1:{port.getsockname()[1]}"])
    if CONTROL:
        port.close()
    asked = {
        name: Driver(venue, command, file).send("why submit - 1 2 5") for name, command in languages(venue).items()
    }
    told = {name: answers.get(timeout=60) for name, answers in asked.items()}
    return "; ".join(f"{name} says: {message[:200]}" for name, message in told.items() if "outcome_unknown" in message)


main(scene)
