# A calendar lost the day under `until`, and `TARGET2 closing days` was refused

**Found by** an independent test of the second repair of CSV, by a model.

**How it showed.** Beside a holiday, `29 Mar 27`, `29-Mar`, `29.03.` and `20270329` were ignored, and `open-day next` opened that day. Yet `T2S`, a row's number, the title `Holidays 2027/28` and the name `In lieu of 25 December 2027` were refused.

**Cause.** Beside a holiday, every column was judged by a list of the forms of a date. That is too lax for a column that holds days, and too strict for one that holds names. Elsewhere any digit counted as a day, even within a word.

**Fix.** The column decides. One that the reader does not know may hold no other weekday, and no number but a year, one within a word, or the row's own. That needs no list of forms. A name may hold anything but a date alone.
To refuse every unknown column would be simpler, but refuses `system` and `no`. To refuse only when the chosen day's number stands in some cell would miss the days within a range.

**Test.** The test in [calendar.rs](../../crates/cli/src/sheet/calendar.rs).

**Cost.** `Closes at 13:00` is refused in a column that is not called `name`, `note` or the like. A line above the header with neither a number nor an English weekday under `closed`, such as `Karfreitag`, is still a title: it would be no row under the header either.

**Two more.** An independent test of this fix, by a model, had `1 May 2028` dropped beside `1 May 2027`, as a repeat's year was not compared, and `2` under a first column `days` taken for the row's number. That number now needs a heading such as `no`. Both are in the calendar's test.
