import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.logbuffer.Header;
import io.aeron.samples.cluster.ClusterConfig;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Open-loop load, timed as `keelhaul bench` times it: a wait counts from when the transfer was due, and what has come
 * due is sent once a tick.
 *
 * <p>Arguments: the members' hosts, this machine's, transfers a second, seconds, and the tick in milliseconds.
 */
public final class Load implements EgressListener {
    /** These seconds let the JIT compilers finish, and are not reported. */
    private static final int WARM_UP_S = 10;
    private static final int REQUEST_TRANSFERS_MAX = 1000;

    private final int rate;
    private final float[] waitsMs;
    private long startNs;
    private int sent;
    private int answered;

    private Load(int rate, int seconds) {
        this.rate = rate;
        waitsMs = new float[rate * (WARM_UP_S + seconds)];
        Arrays.fill(waitsMs, Float.POSITIVE_INFINITY);
    }

    public static void main(String[] args) {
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
            SplittableRandom random = new SplittableRandom(number);
            request.putInt(at, random.nextInt(Member.ACCOUNTS));
            request.putInt(at + 4, random.nextInt(Member.ACCOUNTS));
            request.putLong(at + 8, random.nextInt(1_000_000));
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
                "%np50 %.1f ms, p99 %.1f, longest %.0f%n", waits[count / 2], waits[count / 100 * 99], waits[count - 1]);
    }
}
