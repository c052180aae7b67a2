# `submit` took today's file for a rerun of yesterday's, and exited with 0

**Found by** the design of `submit`, and shown by an independent test that followed other tests' leads, by a model.

**How it showed.** None of 150,000 lines was paid.

**Cause.** It compared the date of the stream's last line, which was today's if the file had been finished late. If no date was ever set, it compared nothing.

**Fix.** It goes by the first line, which must be of this business date and under 12 hours old. A file that sets today's date itself may have begun on the date before. At first we spared it the 12 hours too, which was the same bug again.

**Test.** `a_file_that_equals_one_which_began_yesterday_and_finished_today_needs_a_name`, and `yesterdays_file_is_no_rerun_though_the_business_date_stands_still`.

**Cost.** A later rerun needs the name that its error offers. So does one whose first line the venue cannot look up.

**What failed, and what is left.** The age is by the sender's clock. Within those 12 hours and one date, an equal file is still a rerun.

We weighed asking for a name whenever the earlier run has finished, and did not build it. A command can be killed after it has recorded its end and before it exits. Its rerun must succeed, and brings the same bytes to the same venue as a second, equal file.
The guide of 0.5.0 promises that rerun, and `a_file_is_applied_once_however_often_submit_is_killed_and_run_again` holds the command to it. The file's time of change cannot decide, since a rerun may come from a fresh copy or a pipe.
