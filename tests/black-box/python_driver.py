"""Submits each line of its input with the Python client, reads its own write, and prints what it was told."""

import json
import sys

from keelhaul import Client, OutcomeUnknown, Refused

path, broker, name, account = sys.argv[1], int(sys.argv[2]), sys.argv[3], int(sys.argv[4])
client = Client.from_cluster_file(path, broker=broker, timeout=1, retry_refusals=False)
stream = client.stream(name, next=int(sys.argv[5]))


def submit(txs):
    while True:
        try:
            return stream.resend() if stream.in_doubt else stream.submit(txs)
        except OutcomeUnknown:
            pass


for line in sys.stdin:
    told = {"Code": "ok"}
    try:
        results = submit(json.loads(line))
        told["Results"] = [{"Seq": str(r.seq), "Status": r.status, "Amount": str(r.amount)} for r in results]
        balances = client.query([account])
        told["Seq"] = balances.seq
        held = sorted(balances.accounts[account])
        told["Holdings"] = [{"Asset": asset, "Amount": balances[account, asset]} for asset in held]
    except Refused as refusal:
        if "Results" not in told:
            told["Code"] = refusal.code
    print(json.dumps(told), flush=True)
