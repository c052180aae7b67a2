"""On S3, archives whose clocks are 20 minutes off stop the backup and all settlement.

S3 refuses a signature that is over 15 minutes from its own time, and says what that is. Amazon's own clients then
correct theirs. Here the store's clock is moved, which is the same to both sides. docs/operators/clocks.md says that
"no other node's time of day counts", and that in such a jump the venue "runs on as before".

Promises 42 and 8. A correct system goes on backing up and settling. CONTROL=1 has the clocks 10 minutes apart.
"""

import calendar
import time
from email.utils import formatdate

from outside_scenes import CONTROL, Bucket, main, within


def check_time(_caller, request, _body):
    now = time.time() - (600 if CONTROL else 1200)
    request.date_time_string = lambda *_: formatdate(now, usegmt=True)
    if abs(calendar.timegm(time.strptime(request.headers["x-amz-date"], "%Y%m%dT%H%M%SZ")) - now) > 900:
        shown = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(now))
        return 403, f"<Error><Code>RequestTimeTooSkewed</Code><ServerTime>{shown}</ServerTime></Error>".encode(), {}


def scenario(venue):
    bucket = Bucket(venue)
    venue.begin()
    venue.settle()
    bucket.before = check_time
    time.sleep(1)
    _, seq = venue.pay()
    if within(30, lambda: venue.stage("final") >= seq):
        return []
    return [
        f"30 s after transaction {seq}, backed_up is {venue.stage('backed_up')} and final is {venue.stage('final')}"
    ]


main(scenario)
