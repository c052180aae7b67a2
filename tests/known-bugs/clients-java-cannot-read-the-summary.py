"""Java's `client.read` throws for the summary of instructions (promise 202, and clients/java/README.md).

`read` "makes any of the API's other reading calls". It knows those by the start of their names, and
`SummarizeInstructions` is new.

With CONTROL=1 the call is `ListInstructions`.
"""

from client_programs import java_program, output_of
from scene import CONTROL, main

SOURCE = """
import keelhaul.*;
import keelhaul.v1.*;

public class Broker {
    public static void main(String[] words) throws Exception {
        try (var client = new Client(Options.fromClusterFile(java.nio.file.Path.of(words[0]), 1))) {
            if (words[1].equals("list")) {
                client.read(KeelhaulGrpc.getListInstructionsMethod(), InstructionsRequest.getDefaultInstance());
            } else {
                client.read(KeelhaulGrpc.getSummarizeInstructionsMethod(),
                    InstructionSummaryRequest.getDefaultInstance());
            }
        } catch (IllegalArgumentException failure) {
            System.out.println(failure);
        }
    }
}
"""


def scenario(venue):
    broker = java_program(venue.work, SOURCE)
    venue.launch("--executors", 2)
    return output_of(broker, venue.dir / "cluster.json", "list" if CONTROL else "summary")


main(scenario)
