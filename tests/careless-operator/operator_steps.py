"""Steps that many scenarios share."""

import base64
import json
import re

from brokers import code_of, new_id
from venue import Broken, require, wait_for

# A module whose `check` returns -7.
DENYING_RULE = bytes.fromhex(
    "0061736d01000000010c0160077e7e7e7e7e7e7e017e0302010007090105636865636b00000a0601040042790b"
)


def begin(venue, brokers, settings=(), count=2000):
    """Starts a venue and trades on it. With the settings for pruning, it trades until there is a snapshot."""
    venue.up(settings)
    brokers.set_up()
    brokers.start()
    brokers.wait_for_more(count)
    if settings:
        wait_for("a snapshot", lambda: len(venue.objects("snapshots")) > 1, 120)
    brokers.stop()

ACCEPT_LOSS = "--accept-lost-ledger-entries"


def known_bug(words):
    """Marks a scenario that is expected to fail, with these words."""

    def mark(scenario):
        scenario.known_bug = words
        return scenario

    return mark


def large_rule(number):
    """Installs a rule of 60 KB. Such rules stand in for millions of payments."""
    filler = bytes.fromhex("00e0d40300") + bytes(59_999)  # A custom section.
    return {"op": "install_rule", "rule": number, "wasm": base64.b64encode(DENYING_RULE + filler).decode()}


def make_the_archives_prune(venue, through):
    """An archive prunes nothing until it holds some files of 32 MiB."""
    for _ in range(40):
        answer = venue.get("/v1/transactions", body={"id": new_id(), "txs": [large_rule(9)] * 33})
        require(answer[0] == 200, f"large rules got {answer}")
    archives = venue.named("archive")
    wait_for("pruning", lambda: all(venue.metric(name, "pruned_seq") > through for name in archives), 120)


def take_out_pruned(brokers, since, pruned_through):
    """Takes the reads that were rightly told `pruned` out of the record, and returns them. `judge` fails on any other.

    That answer is for history which the store has lost, and it names the first transaction that is kept. So it is right
    only after the loss, to a read that begins before that transaction, and if the archives have no earlier. A lookup of
    an id begins at the first number with which that very request was acknowledged.
    """

    def is_right(kind, subject, read):
        if kind not in ("entry", "statement", "request") or (read.status, code_of(read.body)) != (410, "pruned"):
            return False
        if kind == "request":
            wanted = subject.first_seq()
        else:
            wanted = int(re.search(r"(?:transactions/|from=)(\d+)", read.path)[1])
        return read.answered > since and wanted < int(read.body["error"]["next"]) <= pruned_through + 1

    taken = [read for read in brokers.reads if is_right(*read)]
    brokers.reads = [read for read in brokers.reads if not is_right(*read)]
    return taken


def leader(venue):
    nodes = venue.get("/v1/status")[1]["nodes"]
    return next((node["name"] for node in nodes if node["role"] == "sequencer" and node["leader"]), "sequencer-0")


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file() and path.parent.name not in ("logs", "run"))
    return {path: path.is_symlink() or path.read_bytes() for path in files}


def must_fail(venue, command, *flags):
    done = venue.operate(command, *flags)
    venue.note("that had to fail", "wrong command")
    require(done.returncode != 0, f"{command} {flags} did not fail: {done.stdout}")


def must_take_nothing(venue, brokers, why):
    require(brokers.probe() == 0, f"the venue took transactions though {why}")
    require(any(venue.health(name)[0] != 200 for name in venue.named("gateway")), f"healthy though {why}")


def rehearse(venue, folder=None, flags=()):
    done = venue.run("recover", "--dir", folder or venue.dir, "--json", *flags)
    report = json.loads(done.stdout or "{}")
    require(done.returncode == 0, f"the venue cannot be recovered: {report.get('refusal')} {done.stderr}")
    require(int(report["certain_through"]) <= int(report["kept_through"]), f"more is certain than kept: {report}")
    return report


def word_on_folders(plan):
    """The flag that a rehearsal asks for, if the venue died with requests on their way into its log."""
    return ("--folders", "current") if plan["may_keep_overruled"] else ()


def must_refuse_old_ledgers(venue):
    """`recover` must change nothing on ledgers that lack final entries, and name the option that gives those up."""
    before = contents(venue.store)
    done = venue.operate("recover", "--confirm", "--folders", "current")
    is_refused = done.returncode != 0 and "has seen final" in done.stderr and ACCEPT_LOSS in done.stderr
    require(is_refused, f"recover took a ledger that lacks final entries: {done}")
    require(contents(venue.store) == before, "recover refused, and yet changed the store")


def recover(venue, brokers, at_least, *flags):
    """Recovers a stopped venue, which must keep `at_least` transactions. Returns those that lost their ids."""
    before, old_key = contents(venue.dir), venue.keys["1"]
    has_new_ledger = "--new-ledger" in flags
    plan = rehearse(venue, flags=["--new-ledger"] * has_new_ledger)
    require(contents(venue.dir) == before, "recover changed files without --confirm")
    done = venue.operate("recover", "--confirm", "--json", *flags, *word_on_folders(plan))
    venue.note("recovered", "recovery")
    require(done.returncode == 0, f"recover --confirm failed: {done.stdout[-300:]}{done.stderr}")
    report = json.loads(done.stdout)
    kept = int(report["kept_through"])
    require(kept == int(plan["kept_through"]), f"the plan kept {plan['kept_through']}, and the deed {kept}")
    require(kept >= at_least, f"recover kept {kept} transactions, though {at_least} survived")
    brokers.accept_loss(kept)
    venue.up()
    require(venue.stage("sequenced") == kept, f"recover said {kept}, and the venue has {venue.stage('sequenced')}")
    if has_new_ledger:
        require(venue.run("audit", "--ledger", venue.ledgers[0]).returncode == 1, "a new ledger passed unaccepted")
        venue.audit_flags += ["--accept-correction", report["generation"]]
    if report["may_have_lost"] != "nothing":
        require(answer_to_key(venue, venue.gateways[0], old_key)[0] in (401, 409), "an older key still works")
    gaps = [gap for gap in report["bridged"] if gap["from_ledger"]]
    return {seq for gap in gaps for seq in range(int(gap["first"]), int(gap["last"]) + 1)}


def answer_to_key(venue, url, key, path="/v1/status", body=None):
    return wait_for(path, lambda: (answer := venue.ask(url, path, key, body))[0] not in (0, 503, 504) and answer, 20)


def must_stay_revoked(venue, key):
    """After a recovery, it must not work, nor be renewed even if the venue approves the list without a look."""
    named = {"generation": venue.get("/v1/status")[1]["generation"]}
    require(venue.get("/v1/keys/approve", body=named)[0] == 200, "the list of keys cannot be approved")
    for url in venue.gateways:
        require(answer_to_key(venue, url, key)[0] in (401, 409), "a revoked key works again")
        require(answer_to_key(venue, url, key, "/v1/keys/renew", named)[0] == 401, "a revoked key can be renewed")


def wait_for_a_whole_backup(venue, newest_snapshot=0):
    """A spoilt backup must be mended, or else an archive must say that it is not healthy.

    Only the newest snapshot is mended. So given where that stood just before the harm, older ones may stay damaged.
    """

    def is_whole():
        report = json.loads(venue.operate("recover", "--json").stdout or "{}")
        sources[:], names = report.get("sources", []), ["backup", "tables"]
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


def make_unreadable(path):
    """The first page of a process's memory gives a true EIO."""
    draft = path.with_name(".unreadable")
    draft.symlink_to("/proc/self/mem")
    draft.replace(path)


def flip_a_bit(path, chance):
    data = bytearray(path.read_bytes())
    if data:
        data[chance.randrange(len(data))] ^= 1 << chance.randrange(8)
        with open(path, "r+b") as file:
            file.write(data)


def ask_about_everything(brokers):
    """Sends each acknowledged request again, and looks up each id."""
    for request in [request for request in brokers.requests if request.acknowledgements()]:
        brokers.send(request)
        if "id" in request.reference:
            brokers.look("request", request, f"/v1/requests/{request.reference['id']}")
