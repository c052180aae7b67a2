"""`recover --confirm` stops halfway when S3 answers one delete with a passing `InternalError`.

Deletes go out as `DeleteObjects`, which reports a key's error inside an answer with the status 200. That is taken
for a refusal. The recovery deletes here because the newest file of the tables is damaged.

Promise 63, and docs/operators/unreadable-objects.md, by which `recover` waits a minute for a passing error. A
correct system tries again. CONTROL=1 gives the same error with the status 500.
"""

import re

from outside_scenes import CONTROL, Bucket, main


def scenario(venue):
    bucket, errors_left = Bucket(venue), ["<Code>InternalError</Code><Message>Please try again.</Message>"]

    def fail_one_delete(_caller, request, body):
        if request.command in ("POST", "DELETE") and errors_left:
            key, error = re.search("<Key>.*?</Key>", body.decode()), errors_left.pop()
            if CONTROL or not key:
                return 500, f"<Error>{error}</Error>".encode(), {}
            return 200, f"<DeleteResult><Error>{key[0]}{error}</Error></DeleteResult>".encode(), {}

    venue.begin()
    venue.pay()
    venue.settle()
    venue.stop()
    venue.empty(*venue.named("sequencer", "archive"))
    bucket.objects[max(bucket.under("transactions/"))] = b"damaged"
    bucket.before = fail_one_delete
    status, _, errors = venue.recover("--confirm")
    return [f"recover exited with {status}: {errors}"] if status != 0 else []


main(scenario)
