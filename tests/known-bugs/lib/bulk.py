"""Sends more transactions than one request holds."""

from launcher import new_id, require

FIRST = 1_000_000


def must(venue, broker, txs, size=8000):
    """Has all of these applied, in order and in requests that the gateway takes."""
    while txs:
        status, answer = venue.ask("/v1/transactions", broker, {"id": new_id(), "txs": txs[:size]}, seconds=120)
        if status == 413:
            size = int(answer["error"]["fits"])
            continue
        require(status == 200, f"a request failed: {answer}")
        failed = [it for it in zip(txs, answer["results"]) if it[1]["status"] != "ok"]
        require(not failed, f"not ok: {str(failed)[:400]}")
        txs = txs[size:]
