# `export` emptied a file behind `/dev/fd/1`, Python lost streams named by dots, and two clients lost warnings

**Found by** an independent test of the clients, by a model.

**How it showed.** `export log /dev/fd/1 >> file` replaced the file. Python got `not_found` for the streams `.` and `..`. Python and Go did not pass on a reply's `warning`.

**Cause.** Standard output was known by one of its names. Python's HTTP library resolves dots in a path, even escaped ones. Both clients build their answers from the pieces' fields.

**Fix.** Standard output is known by its device and inode. The dots are escaped, and sent as they are. The warning is in Go's reply and in Python's results.

**Test.** `an_export_to_standard_output_under_any_name_keeps_what_the_file_had`, `test_a_stream_may_be_named_by_dots`, `test_a_result_has_its_requests_warning` and `TestAReplyKeepsItsWarning`.

**Cost.** None.
