# `submit` held a pipe's lines back

**Found by** an independent test of the clients, by a model.

**How it showed.** Ten lines were not applied until the pipe closed.

**Cause.** It read until a request was full, and read the next before it took any results.

**Fix.** A thread reads the pipe. When that is dry, the request goes as it is, and its results are written.

**Test.** `each_line_of_a_named_pipe_gets_its_result_before_the_next_is_written`.

**Cost.** A slow writer makes small requests.
