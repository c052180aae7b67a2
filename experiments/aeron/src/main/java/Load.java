import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.logbuffer.Header;
import io.aeron.samples.cluster.ClusterConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Open-loop load, timed as `keelhaul bench` times it: a wait counts from when the transfer was due, and what has come
 * due is sent once a tick. The transfers come on standard input, as ../tigerbeetle/transfers.c prints them.
 *
 * <p>Arguments: the members' hosts, this machine's, transfers a second, seconds, and the tick in milliseconds.
 */
public final class Load implements EgressListener {
    /** These seconds let the JIT compilers finish, and are not reported. */
    private static final int WARM_UP_S = 4;
    /** A transfer that gets no answer counts as this wait. */
    private static final float MISS_MS = 10_000;
    private static final String[] FIELDS = {"\"from\":", "\"to\":", "\"amount\":"};
    private static final int REQUEST_TRANSFERS_MAX = 1000;

    private final int rate;
    private final float[] waitsMs;
    /** The fields of each transfer. The warm-up uses them too. */
    private final int[] transfers;
    private long startNs;
    private int sent;
    private int answered;

    private Load(int rate, int seconds) throws IOException {
        this.rate = rate;
        waitsMs = new float[rate * (WARM_UP_S + seconds)];
        Arrays.fill(waitsMs, MISS_MS);
        transfers = new int[rate * seconds * FIELDS.length];
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (int filled = 0; filled < transfers.length; ) {
            String line = input.readLine();
            if (line == null) {
                throw new IOException("the input has too few transfers");
            }
            if (line.contains("\"transfer\"")) {
                for (String field : FIELDS) {
                    transfers[filled++] = numberAt(line, line.indexOf(field) + field.length());
                }
            }
        }
    }

    private static int numberAt(String line, int start) {
        int end = start;
        while (Character.isDigit(line.charAt(end))) {
            end++;
        }
        return Integer.parseInt(line, start, end, 10);
    }

    public static void main(String[] args) throws IOException {
        Load load = new Load(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        String members = ClusterConfig.ingressEndpoints(
                List.of(args[0].split(",")), Member.BASE_PORT, ClusterConfig.CLIENT_FACING_PORT_OFFSET);
        MediaDriver.Context options = new MediaDriver.Context().threadingMode(ThreadingMode.SHARED);
        try (MediaDriver driver = MediaDriver.launchEmbedded(options.dirDeleteOnShutdown(true));
                AeronCluster cluster = AeronCluster.connect(new AeronCluster.Context()
                        .aeronDirectoryName(driver.aeronDirectoryName())
                        .egressListener(load)
                        .egressChannel("aeron:udp?endpoint=" + args[1] + ":9500")
                        .ingressChannel("aeron:udp?term-length=4m")
                        .ingressEndpoints(members))) {
            load.run(cluster, Long.parseLong(args[4]) * 1_000_000);
        }
        load.report();
    }

    private void run(AeronCluster cluster, long tickNs) {
        ExpandableArrayBuffer request = new ExpandableArrayBuffer();
        startNs = System.nanoTime();
        long tickAtNs = startNs;
        long giveUpAtNs = dueNs(waitsMs.length) + 10_000_000_000L;
        int due = 0;
        while (answered < waitsMs.length && System.nanoTime() < giveUpAtNs) {
            if (System.nanoTime() >= tickAtNs) {
                tickAtNs += tickNs;
                due = (int) Math.min(waitsMs.length, (System.nanoTime() - startNs) * rate / 1_000_000_000L);
            }
            int end = Math.min(due, sent + REQUEST_TRANSFERS_MAX);
            if (sent < end && cluster.offer(request, 0, encode(request, end)) > 0) {
                sent = end;
            } else if (cluster.pollEgress() == 0) {
                LockSupport.parkNanos(20_000);
            }
        }
    }

    /** Writes the transfers from the first unsent one up to `end`, and returns their size. */
    private int encode(ExpandableArrayBuffer request, int end) {
        request.putLong(0, sent);
        int at = Long.BYTES;
        for (int number = sent; number < end; number++, at += Member.TRANSFER_BYTES) {
            int first = number * FIELDS.length % transfers.length;
            request.putInt(at, transfers[first]);
            request.putInt(at + 4, transfers[first + 1]);
            request.putLong(at + 8, transfers[first + 2]);
        }
        return at;
    }

    private long dueNs(long number) {
        return startNs + number * 1_000_000_000L / rate;
    }

    @Override
    public void onMessage(long session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        long nowNs = System.nanoTime();
        for (long next = buffer.getLong(offset); answered < next; answered++) {
            waitsMs[answered] = (nowNs - dueNs(answered)) / 1e6f;
        }
    }

    @Override
    public void onNewLeader(long session, long term, int leader, String ingressEndpoints) {
        System.out.printf("%.1f s: member %d leads%n", (System.nanoTime() - startNs) / 1e9 - WARM_UP_S, leader);
        sent = answered;
    }

    private void report() {
        float[] waits = Arrays.copyOfRange(waitsMs, rate * WARM_UP_S, waitsMs.length);
        System.out.print("longest in each second:");
        for (int first = 0; first < waits.length; first += rate) {
            Arrays.sort(waits, first, first + rate);
            System.out.printf(" %.0f", waits[first + rate - 1]);
        }
        Arrays.sort(waits);
        int count = waits.length;
        System.out.printf(
                "%n{\"p50_ms\":%s,\"p99_ms\":%s,\"max_ms\":%s,\"unknown\":%s}%n",
                waits[count / 2], waits[count / 100 * 99], waits[count - 1], waitsMs.length - answered);
    }
}
