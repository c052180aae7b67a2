import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.ThreadingMode;
import io.aeron.logbuffer.Header;
import io.aeron.samples.cluster.ClusterConfig;
import java.io.File;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * One member of an Aeron Cluster that keeps a bare ledger: one balance for each account, and guarded transfers.
 *
 * <p>Arguments: its index, the members' hosts, its folder, and the leader's heartbeat timeout in milliseconds.
 */
public final class Member implements ClusteredService {
    static final int BASE_PORT = 9000;
    static final int ACCOUNTS = 3_000_000;
    /** A request is its first transfer's number, and then for each transfer two accounts and an amount. */
    static final int TRANSFER_BYTES = 16;

    private final long[] balances = new long[ACCOUNTS + 1];
    private final ExpandableArrayBuffer reply = new ExpandableArrayBuffer();
    private long nextNumber;

    public static void main(String[] args) throws InterruptedException {
        Member ledger = new Member();
        Arrays.fill(ledger.balances, 100_000_000_000L);
        List<String> hosts = List.of(args[1].split(","));
        ClusterConfig config =
                ClusterConfig.create(0, Integer.parseInt(args[0]), hosts, hosts, BASE_PORT, new File(args[2]), ledger);
        config.errorHandler(Throwable::printStackTrace);
        config.mediaDriverContext().threadingMode(ThreadingMode.SHARED).dirDeleteOnStart(true);
        // Level 1 syncs the log's data before its position counts towards a commit. The default syncs nothing.
        config.archiveContext().threadingMode(ArchiveThreadingMode.SHARED).fileSyncLevel(1).catalogFileSyncLevel(1);
        long timeoutNs = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(args[3]));
        config.consensusModuleContext()
                .ingressChannel("aeron:udp?term-length=4m")
                .fileSyncLevel(1)
                .leaderHeartbeatTimeoutNs(timeoutNs)
                .leaderHeartbeatIntervalNs(timeoutNs / 6)
                .electionTimeoutNs(timeoutNs)
                .electionStatusIntervalNs(timeoutNs / 10)
                .startupCanvassTimeoutNs(timeoutNs * 50);
        ClusteredMediaDriver.launch(config.mediaDriverContext(), config.archiveContext(), config.consensusModuleContext());
        ClusteredServiceContainer.launch(config.clusteredServiceContext());
        Thread.currentThread().join();
    }

    /** Applies the transfers that come next, and answers with the next number and one status for each. */
    @Override
    public void onSessionMessage(
            ClientSession session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        long number = buffer.getLong(offset);
        int replyLength = Long.BYTES;
        for (int at = offset + Long.BYTES; at < offset + length; at += TRANSFER_BYTES, number++) {
            // The client sends again after a change of leader, and a transfer must count once.
            if (number != nextNumber) {
                continue;
            }
            int from = buffer.getInt(at);
            long amount = buffer.getLong(at + 8);
            boolean isCovered = balances[from] >= amount;
            if (isCovered) {
                balances[from] -= amount;
                balances[buffer.getInt(at + 4)] += amount;
            }
            reply.putByte(replyLength++, (byte) (isCovered ? 0 : 1));
            nextNumber++;
        }
        reply.putLong(0, nextNumber);
        // A reply that finds no room is made up for by the next, which names a later number.
        session.offer(reply, 0, replyLength);
    }

    @Override
    public void onRoleChange(Cluster.Role role) {
        System.out.println(role);
    }

    @Override
    public void onStart(Cluster cluster, Image snapshot) {}

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onTakeSnapshot(ExclusivePublication snapshot) {}

    @Override
    public void onTerminate(Cluster cluster) {}
}
