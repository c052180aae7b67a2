"""Setting `gateway.start_unchecked` back to `false`, as documented, leaves files that no older gateway can read.

`init` writes the key even at its default, and nothing unsets it. So a gateway cannot be put back to 0.5.0.

Promise 69. A correct system leaves the key out again. CONTROL=1 never sets it.
"""

from log_scenes import machines, main


def scenario(venue, is_control):
    venue.init(machines())
    for value in () if is_control else ("true", "false"):
        venue.init(machines(), "--set", f"gateway.start_unchecked={value}")
    text = (venue.dir / "config" / "gateway-0.toml").read_text()
    return "start_unchecked" in text and "the gateway's file still has start_unchecked, which 0.5.0 refuses"


main(scenario)
