"""The broker of a frozen issuer still sees the totals of other brokers' orders (promise 45, and
docs/brokers/instructing.md).

Only an asset's agent and the venue get the totals of its `cycles`, and while the issuer is frozen only the venue is the
agent. A correct system then hides them, as it hides the register. This one goes on showing them, so that broker reads
each new order of the others from the difference.

With CONTROL=1 the issuer is moved to another broker, and not frozen.
"""

from launcher import require
from scene import CASH, CONTROL, main, op


def scenario(venue):
    venue.launch("--executors", 2)
    venue.fund()
    venue.must(0, [op("set_date", date="2027-01-04"), op("set_feature_level", level=4)])
    fund = op("list_asset", asset=2, symbol="FUND", kind="fund", cash=CASH, issuer=21, price=10**6)
    ending = op("set_account", account=21, broker=3) if CONTROL else op("set_frozen", account=21, frozen=True)
    venue.must(0, [fund, op("set_asset", asset=2, forward=True), ending])
    require(not venue.get("/v1/assets/2/holders", 2)["all_brokers"], "broker 2 is still the agent")
    venue.must(1, [op("order", account=10, asset=2, cash_amount=777)])
    if cycles := venue.get("/v1/assets/2", 2).get("cycles"):
        return f"broker 2 is no longer the agent, and sees broker 1's order: {cycles}"


main(scenario)
