"""Submits each line of its input from a task or thread of its own, all on one client, and prints what each was told."""

import asyncio
import json
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from keelhaul import AsyncClient, Client, OutcomeUnknown, Refused

path, broker, account, manner, callers = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4], int(sys.argv[5])
kind = AsyncClient if manner == "tasks" else Client
client = kind.from_cluster_file(path, broker=broker, timeout=1, retry_refusals=manner == "threads")


async def call(method: Callable[..., Any], *arguments: object) -> Any:
    return await (method(*arguments) if manner == "tasks" else asyncio.to_thread(method, *arguments))


async def submit(txs: list[Any]) -> Any:
    attempt = call(client.submit, txs)
    while True:
        try:
            return await attempt
        except OutcomeUnknown as doubt:
            await asyncio.sleep(0.05)
            attempt = call(client.resend, doubt.id, txs)


async def serve(caller: int, txs: list[Any]) -> None:
    told: dict[str, object] = {"Caller": caller, "Code": "ok"}
    try:
        told["Results"] = [{"Seq": str(r.seq), "Status": r.status, "Amount": str(r.amount)} for r in await submit(txs)]
        if caller % 20 == 0:
            balances = await call(client.query, [account])
            told["Seq"] = balances.seq
            held = [asset for asset in range(100) if balances[account, asset]]
            told["Holdings"] = [{"Asset": asset, "Amount": balances[account, asset]} for asset in held]
    except Refused as refusal:
        if "Results" not in told:
            told["Code"] = refusal.code
    print(json.dumps(told), flush=True)


async def main() -> None:
    loop, lines = asyncio.get_running_loop(), asyncio.StreamReader()
    loop.set_default_executor(ThreadPoolExecutor(callers))
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    tasks = {}
    async for line in lines:
        caller, txs = json.loads(line)
        tasks[caller] = asyncio.create_task(serve(caller, txs))
    await call(client.close)


asyncio.run(main())
