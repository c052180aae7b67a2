#!/usr/bin/env python3
"""`open-day next --calendar` refuses ordinary calendars that have just one reading.

`could_be_date` takes any digit that is not part of a year for a day, even within a word. So the name of the euro's
settlement system is refused as a title, and in a column beside `Saturday`. So are numbered rows, and a holiday's
name with a date in it. With CONTROL=1 those cells have no digits.
"""

from scene import CONTROL, main, op, require

PLAIN = "closed,name\nSaturday\nSunday\n2027-03-26,Good Friday\n"
CASES = {
    "TARGET2 closing days": "{}\n" + PLAIN,
    "Holidays 2027/28": "{}\n" + PLAIN,
    "T2S": "closed,name,system\nSaturday,Weekend,{0}\nSunday,Weekend,{0}\n2027-03-26,Good Friday,{0}\n",
    "1": "no,closed,name\n{},Saturday,\n,Sunday,\n,2027-03-26,Good Friday\n",
    "In lieu of 25 December 2027": PLAIN + "2027-12-27,{}\n",
}


def scenario(venue):
    venue.launch("--executors", 1)
    venue.must(0, [op("set_date", date="2027-03-25"), op("set_feature_level", level=4)])
    venue.must(0, [op("close_day", date="2027-03-25")])
    seen, file = [], venue.work / "calendar.csv"
    for cell, form in CASES.items():
        file.write_text(form.format("".join(it for it in cell if not it.isdigit()) if CONTROL else cell))
        done = venue.run("open-day", "next", "--calendar", file, "--cluster", venue.dir / "cluster.json")
        require("2027-03-29" in done.stdout or "line" in done.stderr, f"{done}")
        if done.returncode:
            seen.append(cell)
    if seen:
        return f"refused for the cells {seen}"


main(scenario)
