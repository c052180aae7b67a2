package keelhaul;

/**
 * What the error {@code recovered} says.
 *
 * @param generation the name of the venue's new generation
 * @param keptThrough the last transaction that is as this client saw it. Later numbers are given out again.
 */
public record Recovery(String generation, long keptThrough) {}
