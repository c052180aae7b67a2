"""Lets the conformance suite work the client. crates/cli/tests/clients/driver.rs describes the commands."""

import asyncio
import sys
import threading
from collections.abc import Iterator

from keelhaul import AsyncClient, Client, Error, OutcomeUnknown, PartlyApplied, Refused, tx

path, seconds, on_overload = sys.argv[1:]
client = Client.from_cluster_file(path, broker=1, timeout=float(seconds), retry_refusals=on_overload == "wait")
printing = threading.Lock()


async def crowd(callers: int, each: int, giver: int, taker: int) -> str:
    paid = malformed = 0

    async def pay(amount: int) -> None:
        nonlocal paid, malformed
        for _ in range(each):
            try:
                [result] = await shared.submit([tx.transfer(giver, taker, asset=1, amount=amount)])
                paid += result.amount == amount
            except Refused as refusal:
                malformed += refusal.code == "malformed"

    async with AsyncClient.from_cluster_file(path, broker=1, timeout=float(seconds)) as shared:
        await asyncio.gather(*map(pay, range(callers)))
    return f"{paid} {malformed}"


def note(reference: str, count: int) -> str:
    transfer = tx.transfer(7, 8, asset=1, amount=1)
    client.submit(tx.noted(transfer, reference=reference, memo=str(place)) for place in range(count))
    return " ".join(entry.tx["memo"] for entry in client.find_reference(reference))


def agree(account: int, count: int) -> str:
    txs = [tx.order(account, asset=1, units=7)]
    for ref in range(count):
        txs += [
            tx.instruct(seller=account, buyer=0, ref=ref, asset=1, quantity=2, cash_amount=0, settle_date="2027-07-02"),
            tx.reserve(account, ref=ref, to=0, asset=1, amount=3),
        ]
    client.submit(txs)
    instructed = sum(it.quantity for it in client.instructions("unmatched") if it.seller == account)
    pledged = sum(it.amount for it in client.reservations(account))
    ordered = sum(it.units for it in client.orders(account))
    first = client.instruction(seller=account, buyer=0, ref=0)
    return f"{instructed} {pledged} {ordered} {client.query([account]).reserved[account][1]} {first.waiting_for}"


def transaction(giver: int, taker: int, word: str) -> tx.Transaction:
    if word == "date":
        return {"op": "set_date", "date": "2030-01-02"}
    if word == "range":
        return {"op": "fill_orders", "asset": 1, "first": 0, "count": 1000}
    if word == "cut":
        return tx.noted(tx.transfer(giver, taker, asset=1, amount=1), memo="a\ud83d")
    return tx.transfer(giver, taker, asset=1, amount=int(word))


def obey(command: str, *words: str) -> Iterator[str]:
    if command == "balance":
        yield str(client.query([int(words[0])])[int(words[0]), 1])
    elif command == "part":
        account, asset, after, limit, only = map(int, words)
        held = client.query([account], assets=[only] if only else None, after_asset=after or None, limit=limit or None)
        try:
            yield str(held[account, asset])
        except KeyError:
            yield "unread"
    elif command == "crowd":
        counts = asyncio.run(crowd(*map(int, words)))
        # The crowd had a client of its own, whose writes this one is to read.
        client.query([], latest=True)
        yield counts
    elif command == "statement":
        pages = list(client.statement(int(words[0])))
        yield f"{len(pages)} {sum(len(page.lines) for page in pages)} {pages[-1].closing[1]}"
    elif command == "book":
        at, [cash] = int(words[0]), client.assets(symbol=words[1])
        lists = client.positions(at=at), client.holders(cash.asset, at=at)
        sums = [sum(position.amount for page in each for position in page.positions) for each in lists]
        yield f"{sum(len(page.brokers) for page in client.accounts(at=at))} {sums[0]} {sums[1]}"
    elif command == "feed":
        yield from (str(entry.seq) for entry in client.feed(int(words[0]), generation="".join(words[1:])))
    elif command == "why":
        try:
            yield from obey(*words)
        except Error as failure:
            yield " ".join(str(failure).split())
    elif command == "generation":
        yield str(client.generation)
    elif command == "note":
        yield note(words[0], int(words[1]))
    elif command == "agree":
        yield agree(*map(int, words))
    elif command == "renew":
        yield client.renew_key(words[0])
    else:
        id, giver, taker, *amounts = words
        txs = [transaction(int(giver), int(taker), amount) for amount in amounts]
        if command == "try":
            yield from (f"{result.status} {result.reason}" for result in client.dry_run(txs))
            return
        results = client.resend(id, txs) if command == "resend" else client.submit(txs, id=None if id == "-" else id)
        word = "replayed" if all(result.replayed for result in results) else "ok"
        yield " ".join([word, *(str(result.seq) for result in results)])


def say(tag: str, answer: str) -> None:
    with printing:
        print(tag, answer, flush=True)


def serve(tag: str, *words: str) -> None:
    try:
        for answer in obey(*words):
            say(tag, answer)
    except Refused as refusal:
        recovery = f" {refusal.generation} {refusal.kept_through}" if refusal.generation else ""
        say(tag, f"refused {refusal.code}{recovery}")
    except OutcomeUnknown as doubt:
        say(tag, f"unknown {doubt.id}")
    except PartlyApplied as partly:
        say(tag, f"partly {partly.code} {len(partly.results)}")


for line in sys.stdin:
    threading.Thread(target=serve, args=line.split(), daemon=True).start()
