"""One generation follows another: the lease that parts them, whose entries count, and what brokers are told."""

import json
import shutil
import time
import urllib.request

import runbook_scenarios as runbook
from brokers import code_of, new_id
from hostile_scenarios import append_to_the_ledger, final_payloads
from operator_steps import answer_to_key, begin, contents, lose_every_disk, must_stay_revoked, recover, rehearse
from recovery_scenarios import move_to, spare_folder, take_over
from signing import EMPTY_ENTRY
from venue import require
from verdict import judge

# With these short slots, in seconds.
LEASE = 10


def lose_a_tail(venue, brokers):
    """The last transactions reach neither the store nor the ledger. Returns the last that the recovery kept."""
    backed_up = venue.wait_settled()
    venue.kill(*venue.named("archive"))
    brokers.trade(300)
    acknowledged = brokers.highest()
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    recover(venue, brokers, backed_up)
    require((kept := venue.stage("sequenced")) < acknowledged, "nothing was lost, so this shows nothing")
    brokers.trade(600)  # So that the lost numbers are given out again.
    return kept


def generation_of(venue):
    named = venue.get("/v1/status")[1]["generation"]
    for url in venue.gateways:
        request = urllib.request.Request(f"{url}/v1/assets", headers={"Authorization": f"Bearer {venue.keys['0']}"})
        with urllib.request.urlopen(request) as answer:
            require(answer.headers["Keelhaul-Generation"] == named, f"{url} does not name {named}: {answer.headers}")
    return named


def must_be_told(venue, key, notice, path, body=None):
    for url in venue.gateways:
        status, answer = answer_to_key(venue, url, key, path, body)
        require((status, code_of(answer)) == (409, "recovered"), f"{path} gave {status} {str(answer)[:300]}")
        told = answer["error"]["generation"], int(answer["error"]["kept_through"])
        require(told == notice, f"{path} named {told}, and not {notice}")


def keys_and_feeds_after_lost_tails(venue, brokers, chance):
    """The brokers sleep through one recovery, and wake after a second."""
    begin(venue, brokers)
    rights = [{}, {"read_only": True}, {}]
    writer, reader, revoked = (venue.get("/v1/keys", body={"broker": 1, **it})[1] for it in rights)
    status, answer = venue.ask(venue.gateways[0], f"/v1/keys/{revoked['id']}", venue.keys["0"], method="DELETE")
    require(status == 200, f"revoking a key gave {answer}")
    first, venues_key, old_keys = generation_of(venue), venue.keys["0"], [venue.keys["1"], writer["key"], reader["key"]]
    kept = lose_a_tail(venue, brokers)
    second, kept_of_second = generation_of(venue), lose_a_tail(venue, brokers)
    third = generation_of(venue)
    require(len({first, second, third}) == 3, "a generation's name was used again")
    early = answer_to_key(venue, venue.gateways[0], old_keys[0], "/v1/keys/renew", {"generation": third})
    require(early[0] == 403, f"a renewal before the venue's approval gave {early}")
    require(venue.get("/v1/keys/approve", body={"generation": third})[0] == 200, "the list of keys cannot be approved")

    for key in old_keys:
        calls = [(path, None) for path in ("/v1/status", "/v1/log?from=1", "/v1/feed/next?from=1", "/v1/streams/s")]
        calls += [("/v1/query", {"accounts": [10]}), ("/v1/keys/renew", {"generation": second})]
        for path, body in [*calls, ("/v1/transactions", {"id": new_id(), "txs": brokers.new_request(broker=1).txs})]:
            must_be_told(venue, key, (third, kept), path, body)
        renewals = [answer_to_key(venue, url, key, "/v1/keys/renew", {"generation": third}) for url in venue.gateways]
        require(renewals[0][0] == 200 and renewals[0] == renewals[1], f"two renewals gave {renewals}")
        payment = {"id": new_id(), "txs": [brokers.transaction(1)]}
        for path, body, wanted in [("/v1/query", {"accounts": [10]}, 200), ("/v1/query", {"accounts": [20]}, 403),
                                   ("/v1/transactions", payment, 403 if key == reader["key"] else 200)]:
            status, answer = answer_to_key(venue, venue.gateways[0], renewals[0][1]["key"], path, body)
            require(status == wanted, f"a renewed key got {answer} for {path}, and not {wanted}")
        must_be_told(venue, key, (third, kept), "/v1/status")
    renewal = answer_to_key(venue, venue.gateways[0], venues_key, "/v1/keys/renew", {"generation": third})
    require(renewal[0] == 403, f"the venue's own key got {renewal}")
    must_stay_revoked(venue, revoked["key"])

    for name, last in [(first, kept), (second, kept_of_second)]:
        for path in ("/v1/feed/next", "/v1/log", "/v1/accounts/10/statement"):
            must_be_told(venue, venue.keys["1"], (third, last), f"{path}?from={last + 2}&generation={name}")
            status, answer = venue.get(f"{path}?from={last + 1}&generation={name}", 1)
            require(status == 200, f"{path} gave {answer} for a position that was kept")
        query = {"accounts": [10], "min_seq": last + 1, "generation": name}
        must_be_told(venue, venue.keys["1"], (third, last), "/v1/query", query)
    judge(venue, brokers)


def leave_one_log_that_lags(venue, brokers):
    venue.wait_settled()
    venue.kill("sequencer-2", *venue.named("archive"))
    brokers.trade(300)
    venue.kill(*(name for name in venue.nodes if name not in venue.named("ledger")))
    venue.empty("sequencer-0", "sequencer-1")


def must_own_up_to_a_loss(venue, brokers):
    """Even if the operator wrongly vouches for the folders."""
    report, acknowledged = rehearse(venue, flags=("--folders", "current")), brokers.highest()
    require(int(report["kept_through"]) < acknowledged, "nothing was lost, so this shows nothing")
    is_honest = report["may_have_lost"] != "nothing" and not report["is_end_known"]
    require(is_honest, f"recover keeps {report['kept_through']} of {acknowledged}, and says that nothing is lost")


def old_copies_beside_a_log_that_lags(venue, brokers, chance):
    """Two sequencers are lost, and the operator brings old copies of their folders, as the guide asks."""
    begin(venue, brokers)
    venue.stop()
    venue.copy("old")
    venue.up()
    brokers.trade()
    leave_one_log_that_lags(venue, brokers)
    venue.stop()
    venue.put_back("old", "sequencer-0", "sequencer-1")
    must_own_up_to_a_loss(venue, brokers)
    recover(venue, brokers, 4000)
    judge(venue, brokers)


def second_disaster_on_other_machines(venue, brokers, chance):
    """The nodes' folders are elsewhere, so whatever the first recovery made is still in the operator's folder."""
    runbook.begin(venue, brokers)
    brokers.stop()
    backed_up = venue.wait_settled()
    venue.kill(*(holders := venue.named("sequencer", "archive")))
    venue.empty(*holders)
    for name in holders:
        folder = venue.nodes[name]["data_dir"] = venue.work / "machines" / name
        venue.nodes[name]["command"] = [venue.program, "node", "--config", venue.config(name), "--data-dir", folder]
    runbook.recover(venue, brokers, backed_up)
    brokers.trade()
    leave_one_log_that_lags(venue, brokers)
    shutil.copytree(venue.data("sequencer-2"), venue.dir / "rescued")
    must_own_up_to_a_loss(venue, brokers)
    runbook.recover(venue, brokers, backed_up + 2000)
    judge(venue, brokers)


def must_serve_throughout(brokers, seconds, why):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        copy = brokers.send(brokers.new_request())
        require(copy.status == 200, f"{why}, a payment got {copy.body}")
        time.sleep(0.1)


def store_or_ledger_away(venue, brokers, chance):
    """Either alone stops nothing. Both stop the venue once its lease has run out, until either returns."""
    begin(venue, brokers)
    brokers.start()
    ledgers, away = venue.named("ledger"), venue.work / "away"
    key = venue.get("/v1/keys", body={"broker": 1})[1]

    def must_stop():
        time.sleep(LEASE + 1)
        require(brokers.probe(3) == 0, "the venue took transactions without a lease")

    venue.kill(*ledgers)
    must_serve_throughout(brokers, 2 * LEASE, "with only the ledger away")
    venue.store.rename(away)
    must_stop()
    venue.start()
    brokers.wait_for_more(300)
    must_serve_throughout(brokers, 2 * LEASE, "with only the store away")
    answer = venue.ask(venue.gateways[0], f"/v1/keys/{key['id']}", venue.keys["0"], method="DELETE")[1]
    require(code_of(answer) == "outcome_unknown", f"without the store, a revocation got {answer}")
    require(all(answer_to_key(venue, url, key["key"])[0] == 401 for url in venue.gateways), "a revoked key works")
    venue.kill(*ledgers)
    must_stop()
    away.rename(venue.store)
    brokers.wait_for_more(300)
    venue.start()
    judge(venue, brokers)


def recovered_beside_a_venue_that_hears_nothing(venue, brokers, chance):
    """The old site reaches neither the store nor the ledger, and still holds its lease when `recover` begins."""
    begin(venue, brokers)
    spare, ledgers = spare_folder(venue), venue.named("ledger")
    brokers.start()
    for name in venue.named("sequencer", "archive"):
        venue.kill(name)
        venue.point_at_store(name, venue.work / "no-such-folder")
        venue.start()
        if name in venue.named("sequencer"):
            venue.wait_healthy(name)
    brokers.wait_for_more()
    venue.cut([link for a in ledgers for b in venue.nodes if b not in ledgers for link in [(a, b), (b, a)]])
    time.sleep(1.5)
    brokers.wait_for_more(100)
    kept = take_over(venue, spare, "--take-over")
    require(brokers.probe(5) == 0, "the old generation acknowledged after `recover` had ended")
    brokers.stop()
    venue.cut([])
    require(brokers.probe(5) == 0, "the old generation acknowledged once it reached the ledger again")
    move_to(venue, brokers, spare, kept)
    judge(venue, brokers)


def thief_with_the_ledger_token(venue, brokers, chance):
    """Rubbish, unsigned entries and copies of true ones are appended under load, and again just before a recovery."""
    begin(venue, brokers)
    venue.wait_settled()
    brokers.start()
    true = final_payloads(venue)[-1]
    forgeries = [chance.randbytes(300), true, EMPTY_ENTRY, b"KEEL\2" + true[5 + 64 + 16 + 1 :], true[:40]]
    for forgery in forgeries:
        venue.note("a thief appends", "foreign entry")
        append_to_the_ledger(venue, lambda parent, forgery=forgery: forgery)
        brokers.wait_for_more(300)
    judge(venue, brokers)
    venue.kill(*venue.named("poster"))
    for forgery in forgeries:
        append_to_the_ledger(venue, lambda parent, forgery=forgery: forgery)
    judge(venue, brokers, lose_every_disk(venue, brokers))
    audit = json.loads(venue.run("audit", "--ledger", venue.ledgers[0], "--json").stdout)
    require(int(audit["skipped_entries"]) > 0, f"the audit has skipped nothing: {audit}")


def objects_refused(venue, brokers, chance):
    """Every disk is lost, and the store will not give some objects: they are links to a folder that is away."""
    begin(venue, brokers, count=6000)
    venue.wait_settled()
    venue.kill(*venue.named("poster"))
    brokers.trade()
    last = venue.wait_settled("backed_up", "stored")
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    cold, victims = venue.work / "cold", venue.objects("backup/0/pieces", "transactions", "legs")
    (venue.work / "away").mkdir()
    for number, victim in enumerate(victims):
        shutil.move(victim, venue.work / "away" / str(number))
        victim.symlink_to(cold / str(number))
    before = contents(venue.store)
    done = venue.operate("recover", "--confirm", "--take-over")
    require(done.returncode != 0, f"recover went on without objects that it could not read: {done.stdout}")
    require(contents(venue.store) == before and all(it.is_symlink() for it in victims), "recover changed the store")
    for number, victim in enumerate(victims):
        (venue.work / "away" / str(number)).replace(victim)
    require(not recover(venue, brokers, last), "the store was whole again, yet the ledger was used")
    judge(venue, brokers)


SCENARIOS = [
    keys_and_feeds_after_lost_tails, store_or_ledger_away, recovered_beside_a_venue_that_hears_nothing,
    thief_with_the_ledger_token, objects_refused, old_copies_beside_a_log_that_lags, second_disaster_on_other_machines,
]
