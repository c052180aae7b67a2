package keelhaul;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import keelhaul.v1.Transaction;
import keelhaul.v1.Transfer;

/**
 * Up to 8,000 transactions, which are sequenced in their order.
 *
 * @param id makes it safe to send the request again. To survive a crash, save it before you submit, and afterwards call
 *     {@link Client#resend}.
 * @param legs asks that each result also say what moved
 */
public record Request(UUID id, List<Transaction> txs, boolean legs) {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int NOISE_BYTES = 10;
    /** All threads share the source's lock, so each takes enough for several ids at a time. */
    private static final ThreadLocal<ByteBuffer> NOISE =
            ThreadLocal.withInitial(() -> ByteBuffer.allocate(16 * NOISE_BYTES).limit(0));

    public Request {
        Objects.requireNonNull(id);
        txs = List.copyOf(txs);
    }

    /** A request with a new id. The venue takes an id for a minute, so make it just before sending. */
    public static Request of(List<Transaction> txs) {
        ByteBuffer stock = NOISE.get();
        if (!stock.hasRemaining()) {
            RANDOM.nextBytes(stock.clear().array());
        }
        byte[] noise = new byte[NOISE_BYTES];
        stock.get(noise);
        return new Request(version7(System.currentTimeMillis(), noise), txs, false);
    }

    /** As {@link #of(List)}. */
    public static Request of(Transaction... txs) {
        return of(List.of(txs));
    }

    /** The same request, asking for each result's legs. */
    public Request withLegs() {
        return new Request(id, txs, true);
    }

    /** Moves an amount of any asset. {@link Transactions} makes any other transaction. */
    public static Transaction transfer(int from, int to, int asset, long amount) {
        var transfer = Transfer.newBuilder().setFrom(from).setTo(to).setAsset(asset).setAmount(amount);
        return Transaction.newBuilder().setTransfer(transfer).build();
    }

    /** The first piece keeps the request's id, so that it and a late copy of the whole cannot both be applied. */
    UUID pieceId(int offset) {
        if (offset == 0) {
            return id;
        }
        var seed = ByteBuffer.allocate(20).putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
        try {
            byte[] noise = MessageDigest.getInstance("SHA-256").digest(seed.putInt(offset).array());
            return version7(id.getMostSignificantBits() >>> 16, noise);
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError("every Java has SHA-256", impossible);
        }
    }

    private static UUID version7(long millis, byte[] noise) {
        ByteBuffer bits = ByteBuffer.wrap(noise);
        return new UUID(millis << 16 | 0x7000 | bits.getShort() & 0x0fff, 1L << 63 | bits.getLong() & -1L >>> 2);
    }
}
