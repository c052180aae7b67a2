"""A pipe's run that stops near its end stays unfinished once it is completed from the file (promises 38 and 204).

The venue knows neither the pipe's length nor its last line, so the file could be a mere beginning of it. Every later
file without a name is then refused. With CONTROL=1 the run is completed from a pipe.
"""

from clients_scenes import CONTROL

from clients import SetUp, main, transfer


def scene(venue):
    def submit(lines, *words, is_piped=False):
        file = venue.write("pay.jsonl", lines)
        return venue.run("submit", "/dev/stdin" if is_piped else file, "--as", 1, *words, input=file.read_text())

    lines = [transfer(1, 2, amount, by=1) for amount in range(1, 141)]
    if submit(lines, "--stream", "day", "--results", "/dev/full", is_piped=True).returncode == 0:
        raise SetUp("the run did not stop")
    if (done := submit(lines, "--stream", "day", is_piped=CONTROL)).returncode != 0:
        raise SetUp(done.stderr)
    if (done := submit([transfer(1, 3, 1, by=1)])).returncode != 0:
        return f"an unrelated file is refused: {done.stderr.strip()}"


main(scene)
