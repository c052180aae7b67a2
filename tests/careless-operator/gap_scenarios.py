"""`recover` is left with any mixture of sources, and the brokers then ask about all that they were ever told."""

import copy
import json
import re
import shutil

from brokers import ACCOUNTS, Request, last_seq
from operator_steps import (
    ask_about_everything,
    begin,
    flip_a_bit,
    make_unreadable,
    must_stay_revoked,
    recover,
    wait_for_a_whole_backup,
)
from tables import require_each_row_once
from venue import call, require
from verdict import judge

FOLDERS = ("backup/0/pieces", "backup/0/snapshots", "snapshots", "transactions", "legs", "index")


def lose_some(venue, chance):
    """Returns the sources that are still whole, and those of which at least the end is."""
    whole, ends = [], []
    for name in venue.named("sequencer", "archive"):
        if chance.random() < 0.93:
            venue.empty(name)
        else:
            whole.append(name)
    for folder in FOLDERS:
        objects = venue.objects(folder)
        harm = chance.choice(["none", "none", "all", "end", "one", "flip", "unreadable"])
        place = chance.randrange(len(objects) or 1)
        victims = {"none": [], "all": objects, "end": objects[place:]}.get(harm, objects[place : place + 1])
        venue.note(f"{folder}: {harm}, {[path.name for path in victims[:3]]}", victims and "spoilt object")
        for path in victims:
            if harm == "flip":
                flip_a_bit(path, chance)
            else:
                make_unreadable(path) if harm == "unreadable" else path.unlink()
        whole += [folder] * (not victims)
        ends += [folder] * (folder in ("backup/0/pieces", "transactions", "legs") and objects[-1] not in victims)
    return whole, ends


def rehearse_past_unreadable_objects(venue, whole):
    """`recover` may refuse for an object that could change what it keeps. The operator then accepts its loss.

    That is the newest of its folder, a manifest of the index, or what could fill a hole that no archive covers.
    """
    has_a_hole = not {"backup/0/pieces", *venue.named("archive")} & {*whole}
    is_end_known = len({*venue.named("sequencer")} & {*whole}) > 1
    while True:
        done = venue.operate("recover", "--json")
        if is_end_known or not (named := re.search(r"(\S+) in the store cannot be read", done.stderr)):
            return done
        path = venue.store / named[1]
        could_matter = path == max(path.parent.iterdir()) or named[1].startswith("index/manifests")
        could_fill_a_gap = has_a_hole and named[1].startswith(("backup", "snapshots"))
        if not path.is_symlink() or not (could_matter or could_fill_a_gap):
            return done
        path.unlink()


def recovered_from_any_losses(venue, brokers, chance):
    """The ledger lacks the last transactions. `recover` must keep them, or refuse, if anything still shows them."""
    begin(venue, brokers)
    key = venue.get("/v1/keys", body={"broker": 1})[1]
    for turn in range(4):
        brokers.settle(brokers.new_request(7000))  # Row groups have 8,192 rows, so these lie across their ends.
        brokers.settle(brokers.new_request(7000))
        brokers.trade(500)
        if turn == 1:
            call(venue.gateways[0], f"/v1/keys/{key['id']}", venue.keys["0"], method="DELETE")
        if turn == 2:
            final = venue.wait_settled()
            venue.kill(*venue.named("poster"))
        last = venue.wait_settled("backed_up", "stored")
    venue.stop()
    venue.rewind("whole")
    boundaries = {last_seq(copy) for request in brokers.requests for copy in request.acknowledgements()}
    confirmed = set()
    for _ in range(60):
        venue.rewind("whole")
        whole, ends = lose_some(venue, chance)
        done = rehearse_past_unreadable_objects(venue, whole)
        report, folders = json.loads(done.stdout or "{}"), [name for name in whole if name in venue.nodes]
        if done.returncode:
            enough = {"backup/0/pieces", *venue.named("archive")} & {*whole} or "transactions" in whole
            require(not enough, f"recover refused, though {whole} are whole: {report.get('refusal')} {done.stderr}")
            continue
        kept, is_shown = int(report["kept_through"]), folders or ends or "index" in whole
        require(kept >= (last if is_shown else final),
                f"recover offers {kept} of {last}, with {whole} whole and {ends}")
        require(kept in boundaries, f"recover offers {kept}, which is within a request")
        kind = frozenset(gap["from_ledger"] for gap in report["bridged"]), kept == last
        if kind[0] and kind not in confirmed:
            confirmed.add(kind)
            record = copy.copy(brokers)
            record.requests, record.reads = copy.deepcopy((brokers.requests, brokers.reads))
            anonymous = recover(venue, record, kept, "--take-over")
            must_stay_revoked(venue, key["key"])
            ask_about_everything(record)
            require_each_row_once(venue, len(judge(venue, record, anonymous)))
            venue.stop()
    require(len(confirmed) > 1, f"too few of these losses could be bridged: {confirmed}")


def lost_history_arrives_late(venue, brokers, chance):
    """The venue is recovered from a copy of the store that lags. Then the files of the history given up arrive."""
    begin(venue, brokers)
    kept = venue.wait_settled()
    venue.stop()
    venue.copy("old")
    venue.start(*(name for name in venue.nodes if name not in venue.named("poster")))
    brokers.trade(3000)
    venue.wait_settled("stored")
    venue.stop()
    venue.copy("lost")
    venue.put_back("old", "store")
    venue.empty(*venue.named("sequencer", "archive"))
    recover(venue, brokers, kept, "--take-over")
    brokers.trade(4000)
    venue.wait_settled()
    for folder in ("transactions", "legs", "index"):
        venue.note(f"the lost history's {folder} arrive", "spoilt object")
        shutil.copytree(venue.work / "lost/store" / folder, venue.store / folder, dirs_exist_ok=True)
    for _ in range(2):
        for account in ACCOUNTS:
            brokers.look("statement", account, f"/v1/accounts/{account}/statement")
        brokers.probe(3)
        venue.kill(*venue.named("archive"))
        venue.start()
    require(wait_for_a_whole_backup(venue), "the archives had everything, yet did not mend the store")
    require_each_row_once(venue, len(judge(venue, brokers)))


def use_streams(brokers, numbers, *names):
    for name in names:
        reference = {"stream": name, "first": numbers.setdefault(name, 1)}
        require(brokers.settle(brokers.new_request(3, 1, reference)).status == 200, f"{reference} was refused")
        numbers[name] += 3
    brokers.trade(500)


def streams_after_a_gap(venue, brokers, names, also_lost=()):
    """Each stream's name says whether it is used before, in and after a stretch that only the base ledger keeps."""
    begin(venue, brokers)
    numbers, kept = {}, {}
    for period in ("before", "in", "after"):
        use_streams(brokers, numbers, *(name for name in names if period in name.split("-")))
        last = venue.wait_settled()
        kept[period] = set(venue.objects("transactions"))
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    for folder in ("backup", "snapshots", *also_lost):
        shutil.rmtree(venue.store / folder, ignore_errors=True)
    for path in kept["in"] - kept["before"]:
        path.unlink()
    anonymous = recover(venue, brokers, last, "--take-over")
    require(anonymous, "nothing came from the base ledger")

    def ask(path, body=None):
        return venue.ask(venue.gateways[0], path, venue.keys["1"], body)[1]

    for name, expected in numbers.items():
        answer = ask(f"/v1/streams/{name}")
        require(int(answer.get("next", 0)) == expected, f"the stream {name} is at {expected}, not {answer}")
    for request in [request for request in brokers.requests if request.reference.get("stream") in names]:
        path = "/v1/streams/{stream}/{first}".format(**request.reference)
        answer, seq = ask(path), request.acknowledgements()[0].body["results"][0]["seq"]
        require(answer.get("seq") == seq, f"{path} is at {seq}, but gave {answer}")
        other = Request(1, request.reference, [brokers.transaction(1)])
        require(brokers.send(other).status != 200, f"{request.reference} was applied a second time")
    ask_about_everything(brokers)
    judge(venue, brokers, anonymous)


def streams_across_a_gap(venue, brokers, chance):
    names = ["before", "before-in", "before-in-after", "before-after", "in-after", "after"]
    streams_after_a_gap(venue, brokers, names, ["index"])


def stream_within_a_gap(venue, brokers, chance):
    streams_after_a_gap(venue, brokers, ["in"])


def stream_within_a_gap_that_has_no_index(venue, brokers, chance):
    """Only its annex on the base ledger tells the stream from a new one."""
    streams_after_a_gap(venue, brokers, ["in"], ["index"])


def revocation_without_a_trace(venue, brokers, chance):
    """The disks and the store are put back to before a revocation, and the base ledger has what followed."""
    begin(venue, brokers)
    key = venue.get("/v1/keys", body={"broker": 1})[1]
    brokers.trade(500)
    venue.wait_settled()
    venue.stop()
    venue.copy("old")
    venue.up()
    require(call(venue.gateways[0], f"/v1/keys/{key['id']}", venue.keys["0"], method="DELETE")[0] == 200, "not revoked")
    brokers.trade(500)
    last = venue.wait_settled()
    venue.stop()
    venue.put_back("old", "store", *venue.named("sequencer", "archive"))
    if venue.operate("recover").returncode == 0:
        recover(venue, brokers, last, "--take-over")
        must_stay_revoked(venue, key["key"])


SCENARIOS = [
    recovered_from_any_losses, lost_history_arrives_late, streams_across_a_gap, stream_within_a_gap,
    stream_within_a_gap_that_has_no_index, revocation_without_a_trace,
]
