# Go and Java repeated and dropped lines of a statement that was newest first

**Found by** an independent test of the clients, by a model.

**How it showed.** Of 24,001 lines, 6,002 came twice and 17,998 never, with no error. With a full page the loop never ended.

**Cause.** `order` was added to the request, and both loops still gave `next` as `from`. They also read the stretches of an account that had left and come back oldest first. Python has no such parameter, and Rust gives one page at a time.

**Fix.** Both keep a stack of ranges that are still to be read, and the order decides only which end moves.

**Test.** `go_and_java_give_each_line_of_a_statement_once_in_either_order`.

**Cost.** None.
