#!/usr/bin/env python3
# /// script
# dependencies = ["blake3"]
# ///
"""Recomputes a state root from docs/state-root.md, sharing no code with Keelhaul.

    pip install blake3
    tools/state_root.py tests/vectors/basic      # reads basic.jsonl, basic.results and basic.balances

It executes nothing: the results say which transactions took effect, and the balances are given.
"""

import base64
import datetime
import json
import sys
from collections import Counter, defaultdict
from struct import pack

from blake3 import blake3

ZEROS = bytes(32)


def digest(data):
    return blake3(data).digest()


def days(text):
    return (datetime.date.fromisoformat(text) - datetime.date(1970, 1, 1)).days


def encode_list(entries):
    keys = sorted(entries)
    if len(keys) <= 32:
        return b"\0" + b"".join(pack("<I", key) + entries[key] for key in keys)
    bit = (keys[0] ^ keys[-1]).bit_length() - 1
    pivot = keys[-1] >> bit << bit
    below = {key: entries[key] for key in keys if key < pivot}
    rest = {key: entries[key] for key in keys if key >= pivot}
    return pack("<BI", 1, pivot) + digest(encode_list(below)) + digest(encode_list(rest))


def encode_asset(asset, supply):
    def fields(form, *names):
        return pack(form, *(int(asset[name]) for name in names))

    symbol = asset["symbol"].encode()
    data = pack("<Q", supply) + fields("<IQ", "rule", "param") + bytes([len(symbol)]) + symbol
    if asset["kind"] != "cash":
        data += fields("<IIQHH", "cash", "issuer", "price", "band_bps", "fee_bps")
    if asset["kind"] == "bond":
        data += fields("<HB", "coupon_bps", "frequency") + pack("<I", days(asset["maturity"]))
    return data


class State:
    def __init__(self):
        self.date, self.assets, self.rules = 0, {}, {}
        self.accounts, self.frozen, self.authorities = {0: (0, 0)}, {}, defaultdict(set)
        self.balances, self.supply = defaultdict(dict), Counter()

    def take_effect(self, tx):
        def number(name, default=None):
            return int(tx.get(name, default))

        match tx["op"]:
            case "open_accounts":
                for account in range(number("first"), number("first") + number("count", 1)):
                    self.accounts[account] = (number("broker"), number("class", 0))
            case "set_frozen":
                self.frozen[number("account")] = tx["frozen"]
            case "set_authority":
                brokers = self.authorities[number("account")]
                (brokers.add if tx["allowed"] else brokers.discard)(number("broker"))
            case "list_asset":
                self.assets[number("asset")] = {"band_bps": 10_000, "fee_bps": 0, "rule": 0, "param": 0} | tx
            case "set_price":
                self.assets[number("asset")]["price"] = number("price")
            case "set_rule":
                self.assets[number("asset")] |= {"rule": number("rule"), "param": number("param", 0)}
            case "install_rule":
                self.rules[number("rule")] = digest(base64.b64decode(tx["wasm"]))
            case "set_date":
                self.date = days(tx["date"])

    def leaf(self, account):
        brokers = b"".join(pack("<H", broker) for broker in sorted(self.authorities[account]))
        record = pack("<HB?", *self.accounts[account], self.frozen.get(account, False))
        return digest(record + (b"\1" + digest(brokers) if brokers else b"\0") + encode_list(self.balances[account]))

    def root(self):
        level = {(id >> 4) % 256 * 2**24 + (id >> 12) * 16 + id % 16: self.leaf(id) for id in self.accounts}
        for _ in range(16):
            parents = {place // 4 for place in level}
            level = {n: digest(b"".join(level.get(4 * n + child, ZEROS) for child in range(4))) for n in parents}
        assets = {id: digest(encode_asset(asset, self.supply[id])) for id, asset in self.assets.items()}
        catalog = digest(pack("<I", self.date) + digest(encode_list(assets)) + digest(encode_list(self.rules)))
        return digest(level[0] + catalog)


def main(stem):
    state = State()
    for line, result in zip(open(f"{stem}.jsonl"), open(f"{stem}.results"), strict=True):
        if result.split()[1] == "ok":
            state.take_effect(json.loads(line))
    for line in open(f"{stem}.balances"):
        account, asset, amount = map(int, line.split())
        state.balances[account][asset] = pack("<Q", amount)
        state.supply[asset] += amount
    print(state.root().hex())


if __name__ == "__main__":
    main(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__)
