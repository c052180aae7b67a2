# A refused rerun emptied its file of results

**Found by** a reading of the clients' fixes, by a model.

**How it showed.** A changed file was refused under its old name, and the first run's results were gone.

**Cause.** The file was created before the applied lines were compared.

**Fix.** It is created afterwards, or when a pipe's writer may be waiting for results.

**Test.** `a_refused_rerun_keeps_the_file_of_results`.

**Cost.** A rerun holds 24 bytes for each applied line until all are compared.
