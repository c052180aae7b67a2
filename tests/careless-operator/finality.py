"""A member of the public, who keeps asking every ledger what is final."""

import threading

from venue import Venue, call, require, wait_for


class Public:
    def __init__(self, venue: Venue) -> None:
        self.venue, self.told, self.stopping = venue, set(), threading.Event()
        for url in venue.ledgers:
            threading.Thread(target=self.watch, args=(url,), daemon=True).start()

    def watch(self, url: str) -> None:
        while not self.stopping.wait(0.2):
            status, body = call(url, "/v1/head", timeout=2)
            if status == 200 and int(body["head"]["finalized"]["height"]):
                self.told.add((int(body["head"]["finalized"]["height"]), body["head"]["finalized"]["hash"]))

    def check(self) -> None:
        """Every entry that a ledger ever called final must still be on the chain."""
        self.stopping.set()
        require(self.told, "no ledger called anything final")
        for height, told in sorted(self.told):
            path = f"/v1/entries?from={height + 1}&limit=1"
            page = wait_for(path, lambda path=path: (it := call(self.venue.ledgers[0], path))[0] == 200 and it[1])
            hashes = [entry["parent"] for entry in page["reply"]["entries"]] or [page["head"]["finalized"]["hash"]]
            require(hashes == [told], f"the final entry {height} was taken back")
