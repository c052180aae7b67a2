#!/usr/bin/env python3
"""An unquoted `1,250` is paid as 1, with exit code 0 under `--strict`, if a later cell of its short row is wrong too.

`ensure_no_spill` refuses only if the row with the halves joined is valid. A name that is not in `--accounts`, or a
price with a currency sign, makes that invalid, while the spill pushes the wrong cell into `reference`, which takes
anything. So 1.00 goes to account 250, and 1 bond is bought at 100 in place of 1,100 at 99.50. A correct system
refuses these rows. With CONTROL=1 the later cell is right, and the rows are refused.
"""

from scene import CONTROL, main, op, require

PAYEE, PRICE = ("20", "99.50") if CONTROL else ("Smith", "99.50 €")
CASES = [
    f"op,from,asset,amount,to,reference\ntransfer,10,EUR,1,250,{PAYEE}\n",
    f"op,buyer,seller,asset,quantity,price,reference\ntrade,11,10,BUND31,1,100.00,{PRICE}\n",
]


def submit(venue, name, text):
    """The run, and the amounts that it paid."""
    file, results = venue.work / f"{name}.csv", venue.work / f"{name}-results.csv"
    file.write_text(text)
    options = "--as", 1, "--strict", "--results", results, "--cluster", venue.dir / "cluster.json"
    done = venue.run("submit", file, "--stream", name, *options)
    rows = results.read_text().splitlines()[1:] if done.returncode == 0 else []
    return done, [row.rsplit(",", 1)[1] for row in rows]


def scenario(venue):
    venue.launch("--executors", 1)
    venue.fund()
    venue.must(0, [op("set_date", date="2027-01-04"), op("set_feature_level", level=4)])
    venue.must(0, [op("set_decimals", asset=1, decimals=2), op("open_accounts", first=250, broker=2)])
    bond = dict(symbol="BUND31", kind="bond", cash=1, issuer=21, price=10**6, coupon_bps=0, frequency=1)
    txs = [op("list_asset", asset=2, maturity="2031-06-15", **bond), op("issue", asset=2, first=10, amount=10**9)]
    venue.must(0, txs)
    seen = []
    for number, text in enumerate(CASES):
        done, paid = submit(venue, f"day{number}", text)
        require(done.returncode == 0 or "line 2" in done.stderr, done.stderr)
        if done.returncode == 0:
            seen.append(f"`{text.splitlines()[1]}` paid {paid[0]}")
    if seen:
        return "; ".join(seen)


main(scenario)
