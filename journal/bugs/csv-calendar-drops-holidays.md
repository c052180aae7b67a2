# A calendar dropped holidays that it could not read

**Found by** an independent test of the strict reader of CSV, by a model.

**How it showed.** `open-day next` opened Good Friday, which stood above the header, or before a second one, as `26-Mar-27` or `26. März 2027`.

**Cause.** A line was a row only if its date had a known form, and any other was a title.

**Fix.** The question is turned round: a title's cell under `closed` may have no number but a year, and no English weekday. That needs no list of forms. The same test guards the cells beside a weekday, and a day with a year in any form is refused beside a holiday.
A day with no digits, such as `Karfreitag` or `Samstag`, still passes for a title above the header.

**Test.** `a_holiday_in_any_form_and_place_is_closed_or_refused` in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs), and the test in [calendar.rs](../../crates/cli/src/sheet/calendar.rs). The earlier properties wrote only dates that can be read.

**Cost.** The title `TARGET2 holidays` is refused in that column, and so is a name in quotes whose second line is `(1 May)`.
