# Killing nodes from the console

**The problem.** In the demo, the console kills and restarts nodes. A gateway serves the console, and is itself a node that a
visitor will want to kill. And no real venue should carry a way to kill its nodes over HTTP.

| option | for | against |
|---|---|---|
| A kill route in the gateway, behind a setting | one address | The code ships in every gateway, one setting away from use. Killing that gateway blinds the console, and nobody is left to restart it. |
| The page calls the demo's process and the other gateways directly | no relay | Gateways need CORS. The page sends its key to addresses that something must tell it, and a forged link could name others. With `--tls` the browser must trust each. |
| **The demo's process relays to any live gateway, and adds the two routes** | Gateways do not change. The page talks only to its own origin, which its security policy enforces. One port to forward. | A second address, and the console at a gateway's own address has no buttons. |

Only the last was built. The others fell on these arguments, and not on measurements.

## What looking at it showed

- **The rate jumped when a gateway was killed.** It was the sum of each gateway's own rate, and their reports cover different
  stretches of time, so the dying gateway's last half second counted as a whole one. It now comes from `executed`.
- **The hottest accounts came and went.** Both resolvers told the gateways theirs, and the one that is not on duty executes
  nothing. Half of 20 calls to `/v1/status` had an empty list.
- **The traffic's own swell looked like damage.** At ±20%, a trough happened to follow the kill of the leader. It is now ±7%.
- **`close` had no re-runs at all** in 21,000 speculations, so the panel showed nothing. The demo now puts a careless rule on some bonds.
