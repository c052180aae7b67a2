"""In `{ export log /dev/fd/3; echo end >&3; } 3> FILE`, the later line overwrites the export's first entry.

The export opens the file anew, so the descriptor's own position stays at 0. With CONTROL=1 the descriptor is 1.
"""

import subprocess

from clients_scenes import CONTROL

from clients import main


def scene(venue):
    with (path := venue.folder / "all").open("w") as file:
        words = [venue.program, "export", "log", f"/dev/fd/{1 if CONTROL else file.fileno()}", "--cluster", venue.file]
        subprocess.run(words, stdout=file if CONTROL else None, pass_fds=[file.fileno()], check=True)
        file.write("the end\n")
    if not path.read_text().startswith("{"):
        return f"the file begins with {path.read_text()[:50]!r}"


main(scene)
