"""After a lost site is replaced, `init` leaves two of three unlisted mirrors in one site.

The far site is lost, and its nodes are replaced in the east, as sites.md says. Its archive later moves to a new third
site. Unlisted mirrors now stay where they are, so none follows it. `init` warns, though there are three sites again.

Promises 259 and 108. A correct system spreads them again, as before 0ca8e175. CONTROL=1 has no stay in two sites.
"""

from log_scenes import main, need

TRADING = "sequencer ledger archive gateway resolver executor poster referee"
NEAR = f"127.0.9.1 site=east {TRADING}\n127.0.9.2 site=west {TRADING}\n"


def scenario(venue, is_control):
    venue.begin(NEAR + "127.0.9.3 site=far sequencer ledger archive\n", "--mirrors", 3, "--publish", "never")
    venue.kill([name for name, node in venue.nodes.items() if "127.0.9.3" in node["url"]])
    if not is_control:
        venue.init(NEAR + "127.0.9.1 site=east sequencer ledger archive\n")
    venue.init(NEAR + "127.0.9.4 site=north sequencer ledger archive\n")
    done = venue.run("init", venue.work / "machines.txt", "--dir", venue.dir, "--mirrors", 3, "--publish", "never")
    hosts = [venue.nodes[name]["address"].split(":")[0] for name in venue.named("mirror")]
    need(len(hosts) == 3, f"the mirrors are at {hosts}")
    return len(set(hosts)) < 3 and f"the mirrors are at {hosts}: {done.stderr}"


main(scenario)
