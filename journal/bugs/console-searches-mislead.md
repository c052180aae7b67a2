# Searches gave misleading errors

**Found by** an independent test of the console, by a model.

**How it showed.** `asset T30` and `holders 900,001` found nothing. `batch 0` had "no header yet", the venue was "this broker", and a missing account had "No balances".

**Cause.** Each kind of search had its own narrow pattern, and two messages of the API were loose.

**Fix.** Symbols, commas and capitals are taken. The messages are exact, and an empty account is looked up.

**Test.** `a_search_takes_what_the_page_prints_and_says_truly_what_is_missing`.

**Cost.** None.
