"""Steps that many scenarios share."""

import json

from venue import Broken, require, wait_for


def begin(venue, brokers, settings=(), count=2000):
    """Starts a venue and trades on it. With the settings for pruning, it trades until there is a snapshot."""
    venue.up(settings)
    brokers.set_up()
    brokers.start()
    brokers.wait_for_more(count)
    if settings:
        wait_for("a snapshot", lambda: len(venue.objects("snapshots")) > 1, 120)
    brokers.stop()


def leader(venue):
    nodes = venue.get("/v1/status")[1]["nodes"]
    return next((node["name"] for node in nodes if node["role"] == "sequencer" and node["leader"]), "sequencer-0")


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file() and path.parent.name not in ("logs", "run"))
    return {path: path.read_bytes() for path in files}


def must_fail(venue, command, *flags):
    done = venue.operate(command, *flags)
    venue.note("that had to fail", "wrong command")
    require(done.returncode != 0, f"{command} {flags} did not fail: {done.stdout}")


def must_take_nothing(venue, brokers, why):
    require(brokers.probe() == 0, f"the venue took transactions though {why}")
    require(any(venue.health(name)[0] != 200 for name in venue.named("gateway")), f"healthy though {why}")


def rehearse(venue, folder=None):
    done = venue.run("recover", "--dir", folder or venue.dir, "--json")
    report = json.loads(done.stdout or "{}")
    require(done.returncode == 0, f"the venue cannot be recovered: {report.get('refusal')} {done.stderr}")
    require(int(report["certain_through"]) <= int(report["kept_through"]), f"more is certain than kept: {report}")
    return report


def recover(venue, brokers, at_least, *flags):
    """Recovers a stopped venue, which must keep `at_least` transactions. Returns those that lost their ids."""
    before = contents(venue.dir)
    plan = rehearse(venue)
    require(contents(venue.dir) == before, "recover changed files without --confirm")
    done = venue.operate("recover", "--confirm", "--json", *flags)
    venue.note("recovered", "recovery")
    require(done.returncode == 0, f"recover --confirm failed: {done.stdout[-300:]}{done.stderr}")
    report = json.loads(done.stdout)
    kept = int(report["kept_through"])
    require(kept == int(plan["kept_through"]), f"the plan kept {plan['kept_through']}, and the deed {kept}")
    require(kept >= at_least, f"recover kept {kept} transactions, though {at_least} survived")
    brokers.accept_loss(kept)
    venue.up()
    require(venue.stage("sequenced") == kept, f"recover said {kept}, and the venue has {venue.stage('sequenced')}")
    gaps = [gap for gap in report["bridged"] if gap["from_ledger"]]
    return {seq for gap in gaps for seq in range(int(gap["first"]), int(gap["last"]) + 1)}


def wait_for_a_whole_backup(venue, newest_snapshot=0):
    """A spoilt backup must be mended, or else an archive must say that it is not healthy.

    Only the newest snapshot is mended. So given where that stood just before the harm, older ones may stay damaged.
    """

    def is_whole():
        report = json.loads(venue.operate("recover", "--json").stdout or "{}")
        sources[:], names = report.get("sources", []), ["backup", "tables", "keys"]
        if not 0 < newest_snapshot <= int(report.get("executed_after", 0)):
            names.append("snapshots")
        parts = [source for source in sources if source["name"] in names]
        return parts and all(source["condition"] == "whole" for source in parts)

    sources = []
    try:
        wait_for("a whole backup", is_whole)
    except Broken:
        health = [venue.health(name) for name in venue.named("archive")]
        harmed = [source for source in sources if source["condition"] in ("damaged", "missing")]
        require(any(status != 200 for status, _ in health), f"every archive is healthy over {harmed}")
        return False
    return True


def lose_every_disk(venue, brokers):
    """The proof of a backup: with only the store and the ledger left, all that was backed up must come back."""
    brokers.stop()
    backed_up = venue.wait_settled("backed_up")
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    return recover(venue, brokers, backed_up)


def flip_a_bit(path, chance):
    data = bytearray(path.read_bytes())
    if data:
        data[chance.randrange(len(data))] ^= 1 << chance.randrange(8)
        with open(path, "r+b") as file:
            file.write(data)
