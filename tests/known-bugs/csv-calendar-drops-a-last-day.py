#!/usr/bin/env python3
"""`open-day next --calendar` chooses a day that the calendar closes, with exit code 0, if `until` has it in a short
form.

`closed,until` with `2027-03-26,29-Mar-27` is refused: "give each day a row of its own". But `looks_like_date`
misses `29 Mar 27`, `29-Mar`, `29.03.` and `20270329`, so that day is dropped. A correct system refuses the file or
skips the day. With CONTROL=1 the form is `29-Mar-27`.
"""

from scene import CONTROL, main, op, require

FORMS = ["29-Mar-27"] if CONTROL else ["29 Mar 27", "29-Mar", "29.03.", "20270329"]


def scenario(venue):
    venue.launch("--executors", 1)
    venue.must(0, [op("set_date", date="2027-03-25"), op("set_feature_level", level=4)])
    venue.must(0, [op("close_day", date="2027-03-25")])
    seen, file = [], venue.work / "calendar.csv"
    for form in FORMS:
        file.write_text(f"closed,until\nSaturday\nSunday\n2027-03-26,{form}\n")
        done = venue.run("open-day", "next", "--calendar", file, "--cluster", venue.dir / "cluster.json")
        require(done.returncode == 0 or "line" in done.stderr, done.stderr)
        if done.returncode == 0 and "2027-03-29" in done.stdout:
            seen.append(form)
    if seen:
        return f"it chooses 2027-03-29, though the calendar is closed until {seen}"


main(scenario)
