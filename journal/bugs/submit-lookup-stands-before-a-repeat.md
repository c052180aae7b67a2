# A used-up pledge stopped the repeat of its `capture`

**Found by** independent tests of the clients and of a back office's weeks, by models.

**How it showed.** A CSV file that captured all of another broker's client's pledge could never be run again, so an interrupted one stayed half paid. `reservation capture --id` said `outcome_unknown` at every repeat.

**Cause.** Both look the reservation up, to check the amount's symbol. Once nothing on that account is the pledgee's business, the lookup is `forbidden`, and only `not_found` counted as gone.

**Fix.** Both count as gone. Beyond that case, whatever a line's lookup gives, `submit` goes on if that line is applied. The command goes on if its id is, which covers a `ref` that has been used again for another asset. The other commands look up only assets, which never go.

**Tests.** `a_file_that_used_up_another_brokers_pledge_goes_on_when_it_has_grown`, and `a_repeated_capture_or_release_gives_its_first_result_when_the_pledge_is_gone_or_is_another_assets`.

**Cost.** None.
