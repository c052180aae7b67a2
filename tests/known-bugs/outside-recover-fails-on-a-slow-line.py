"""Over a sound line of 20 Mbit/s to an S3 store, `recover` fails, however often it is run.

It fetches 16 pieces of the backup at once, and the S3 library ends every call after 30 s in all, though bytes keep
coming. Pieces are full after an outage of the store, for which 260 MB stand in here. After 100 s the line becomes
fast, to keep the run short.

Promises 63 and 64, and docs/brokers/history.md, by which a slow store only makes things slower. A correct system
waits while the bytes come, and keeps all that was `backed_up`. CONTROL=1 has a fast line throughout.
"""

import json
import os
import subprocess
import threading

from outside_scenes import CONTROL, Bucket, add_noise, main


def scenario(venue):
    bucket = Bucket(venue)
    venue.begin(slot_ms=1000)
    venue.kill("referee-0")
    bucket.fault = lambda verb, key: (503, "SlowDown")
    add_noise(venue, 260)
    bucket.fault = lambda verb, key: None
    backed_up = venue.settle("backed_up")
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))

    if not CONTROL:
        bucket.rates[os.environ["AWS_ACCESS_KEY_ID"]] = 2_500_000
    relief = threading.Timer(100, bucket.rates.update, [{caller: 1e12 for caller in bucket.rates}])
    relief.start()
    done = subprocess.run(
        [venue.program, "recover", "--dir", venue.dir, "--json"], capture_output=True, text=True, timeout=170
    )
    relief.cancel()
    report = json.loads(done.stdout or "{}")
    if done.returncode != 0 or int(report["kept_through"]) < backed_up:
        return [f"recover exited with {done.returncode}: {report.get('refusal') or done.stderr.strip()}"]
    return []


main(scenario)
