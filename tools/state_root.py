#!/usr/bin/env python3
# /// script
# dependencies = ["blake3"]
# ///
"""Recomputes a state root from docs/reference/state-root.md, sharing no code with Keelhaul.

    pip install blake3
    tools/state_root.py tests/vectors/basic      # reads basic.jsonl, basic.results and basic.balances

It executes nothing: the results say which transactions took effect, and the balances are given. From feature
level 2 on it needs the legs file too.
"""

import base64
import json
import sys
from collections import Counter, defaultdict
from functools import cache
from struct import pack

from blake3 import blake3
from state_rows import Leg, Rows, days, encode

ZEROS = bytes(32)
NO_RULE = {"rule": 0, "param": 0, "cost_max": 10_000_000, "charge_max": 2**63 - 1}


def digest(data):
    return blake3(data).digest()


def encode_list(entries, key_bytes=4, bucket=32):
    keys = sorted(entries)
    if len(keys) <= bucket:
        return b"\0" + b"".join(key.to_bytes(key_bytes, "little") + entries[key] for key in keys)
    bit = (keys[0] ^ keys[-1]).bit_length() - 1
    pivot = keys[-1] >> bit << bit
    below = {key: entries[key] for key in keys if key < pivot}
    rest = {key: entries[key] for key in keys if key >= pivot}
    halves = (digest(encode_list(half, key_bytes, bucket)) for half in (below, rest))
    return b"\1" + pivot.to_bytes(key_bytes, "little") + b"".join(halves)


def top(level: dict[int, bytes], height: int) -> bytes:
    for _ in range(height):
        parents = {place // 4 for place in level}
        level = {n: digest(b"".join(level.get(4 * n + child, ZEROS) for child in range(4))) for n in parents}
    return level[0]


def hash_rows(rows: Rows) -> dict[int, bytes]:
    """The hash of each partition that has rows."""
    partitions: dict[int, bytes] = defaultdict(bytes)
    for number, table in enumerate(rows.tables()):
        lists: dict[int, dict[int, bytes]] = defaultdict(dict)
        for (owner, major, minor), fields in table.items():
            value = encode(fields)
            lists[(owner >> 4) % 256][owner << 96 | major << 32 | minor] = bytes([len(value)]) + value
        for partition, entries in lists.items():
            partitions[partition] += bytes([number]) + digest(encode_list(entries, key_bytes=16, bucket=16))
    return {partition: digest(tables) for partition, tables in partitions.items()}


@cache
def read_legs(stem: str) -> dict[int, list[Leg]]:
    legs = defaultdict(list)
    for seq, _, giver, receiver, asset, amount in map(str.split, open(f"{stem}.legs")):
        accounts = (None if account == "-" else int(account) for account in (giver, receiver))
        legs[int(seq)].append((*accounts, int(asset), int(amount)))
    return legs


def encode_asset(asset, supply, dues):
    def fields(form, *names):
        return pack(form, *(int(asset[name]) for name in names))

    symbol = asset["symbol"].encode()
    data = pack("<Q", supply) + fields("<IQIQ", "rule", "param", "cost_max", "charge_max")
    data += bytes([len(symbol)]) + symbol
    if asset["kind"] != "cash":
        data += fields("<IIQHH", "cash", "issuer", "price", "band_bps", "fee_bps")
    if asset["kind"] == "bond":
        data += fields("<HB", "coupon_bps", "frequency") + pack("<I", days(asset["maturity"]))
        data += pack("<??", asset.get("end_of_month", False), asset.get("day_count") == "30_360")
        if "dated" in asset:
            data += pack("<I", days(asset["dated"]))
    if "decimals" in asset or asset.get("tolerance") or dues:
        data += pack("<?BQ", "decimals" in asset, int(asset.get("decimals", 0)), asset.get("tolerance", 0))
    if dues:
        data += pack("<I?I", dues[0], dues[-1] is not None, dues[-1] or 0)
    return data


def encode_authority(broker, terms):
    data = pack("<HH?", broker, int(terms.get("band_bps", 10_000)), "limit" in terms)
    if "limit" in terms:
        data += pack("<QIQ", int(terms["limit"]), terms["used_on"], terms["used"])
    return data


class State:
    def __init__(self):
        self.date, self.date_limit, self.assets, self.rules = 0, 0, {}, {}
        self.raised_level, self.closed = b"", None
        self.accounts, self.frozen, self.authorities = {0: (0, 0)}, {}, defaultdict(dict)
        self.balances, self.supply = defaultdict(dict), Counter()
        self.rows = Rows(lambda id: self.accounts[id][0], self.assets)

    def take_effect(self, tx, amount):
        def number(name, default=None):
            return int(tx.get(name, default))

        match tx["op"]:
            case "open_accounts":
                for account in range(number("first"), number("first") + number("count", 1)):
                    self.accounts[account] = (number("broker"), number("class", 0))
            case "set_frozen":
                self.frozen[number("account")] = tx["frozen"]
            case "set_account":
                broker, class_ = self.accounts[number("account")]
                self.accounts[number("account")] = (number("broker", broker), number("class", class_))
                if number("broker", broker) != broker:
                    self.authorities[number("account")].clear()
            case "set_authority":
                brokers = self.authorities[number("account")]
                brokers.pop(number("broker"), None)
                if tx["allowed"]:
                    brokers[number("broker")] = tx | {"used_on": 0, "used": 0}
            case "trade":
                self.use_authorities(number("by"), tx, amount)
            case "atomic":
                for member in tx["txs"]:
                    if member["op"] == "trade":
                        self.use_authorities(number("by"), member, self.due(member))
            case "list_asset":
                self.assets[number("asset")] = {"band_bps": 10_000, "fee_bps": 0} | NO_RULE | tx
            case "set_price" | "strike" if number("by") == 0:
                self.assets[number("asset")]["price"] = number("price")
            case "set_rule":
                self.assets[number("asset")] |= {name: number(name, default) for name, default in NO_RULE.items()}
            case "install_rule":
                self.rules[number("rule")] = digest(base64.b64decode(tx["wasm"]))
            case "set_date":
                self.date = days(tx["date"])
            case "close_day":
                self.closed = self.date
            case "set_decimals":
                self.assets[number("asset")]["decimals"] = number("decimals")
            case "set_tolerance":
                self.assets[number("asset")]["tolerance"] = number("amount")
            case "set_date_limit":
                self.date_limit = number("days")
            case "set_feature_level":
                self.raised_level = pack("<H", number("level"))

    def due(self, trade):
        """What a member of a group paid, which the results do not say. Accrued interest is left unknown."""
        value = int(trade["quantity"]) * int(trade["price"]) // 1_000_000
        asset = self.assets[int(trade["asset"])]
        return None if int(asset.get("coupon_bps", 0)) or int(asset.get("coupon_hundredths", 0)) else value

    def use_authorities(self, by, trade, due):
        for account in (int(trade["buyer"]), int(trade["seller"])):
            terms = self.authorities[account].get(by, {})
            if "limit" in terms and by not in (0, self.accounts[account][0]):
                if due is None:
                    sys.exit("a group's trade in a bond used a limit, and this script computes no accrued interest")
                terms["used"] = due + (terms["used"] if terms["used_on"] == self.date else 0)
                terms["used_on"] = self.date

    def leaf(self, account):
        brokers = b"".join(encode_authority(*entry) for entry in sorted(self.authorities[account].items()))
        record = pack("<HB?", *self.accounts[account], self.frozen.get(account, False))
        return digest(record + (b"\1" + digest(brokers) if brokers else b"\0") + encode_list(self.balances[account]))

    def root(self):
        level = {(id >> 4) % 256 * 2**24 + (id >> 12) * 16 + id % 16: self.leaf(id) for id in self.accounts}
        dues = self.rows.dues
        assets = {id: digest(encode_asset(it, self.supply[id], dues.get(id))) for id, it in self.assets.items()}
        dates = pack("<IH", self.date, self.date_limit)
        ending = self.raised_level + (b"\1" if self.closed == self.date else b"")
        catalog = digest(dates + digest(encode_list(assets)) + digest(encode_list(self.rules)) + ending)
        rows = hash_rows(self.rows)
        return digest(top(level, 16) + (digest(catalog + top(rows, 4)) if rows else catalog))


def main(stem):
    state = State()
    pairs = zip(map(json.loads, open(f"{stem}.jsonl")), map(str.split, open(f"{stem}.results")), strict=True)
    done = [(int(seq), tx, int(amount)) for tx, (seq, status, amount) in pairs if status == "ok"]
    has_rows = any(tx["op"] == "set_feature_level" for _, tx, _ in done)
    for seq, tx, amount in done:
        state.take_effect(tx, amount)
        if has_rows:
            state.rows.take_effect(tx, amount, read_legs(stem)[seq])
    for line in open(f"{stem}.balances"):
        account, asset, amount = map(int, line.split())
        state.balances[account][asset] = pack("<Q", amount)
        state.supply[asset] += amount
    print(state.root().hex())


if __name__ == "__main__":
    main(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__)
