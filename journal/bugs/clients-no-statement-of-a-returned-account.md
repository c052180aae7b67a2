# Three clients gave no statement of an account that had come back

**Found by** an independent test of the clients, by a model.

**How it showed.** The statements of Python, Go and Java ended in `forbidden` for the broker's own account, if it had ever been with another broker. The errors of Go and Java lacked the `next` that the guide says to follow.

**Cause.** [An earlier fix](books-statement-of-a-moved-account-is-wrong.md) refuses a range that spans another broker's time, and taught only the command and the console to ask twice.

**Fix.** The three clients ask for each stretch in turn, and their refusals have `next`. They and the command send no saved generation with a `to` that they have just learnt.

**Test.** `each_client_gives_every_stretch_of_an_account_that_left_and_came_back`.

**Cost.** Each page adds up, but a program that joins them must begin anew where a page does not follow the last one's end.
