package keelhaul;

import io.grpc.Attributes;
import io.grpc.Grpc;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** The digest of a connection's two ends, by which a gateway says over which one it got a call. */
final class ConnectionMark {
    private ConnectionMark() {}

    /** Returns null if an end is not known. */
    static String of(Attributes connection) {
        var ends = ByteBuffer.allocate(2 * (16 + Short.BYTES));
        for (var key : List.of(Grpc.TRANSPORT_ATTR_LOCAL_ADDR, Grpc.TRANSPORT_ATTR_REMOTE_ADDR)) {
            if (!(connection.get(key) instanceof InetSocketAddress end) || end.isUnresolved()) {
                return null;
            }
            byte[] address = end.getAddress().getAddress();
            if (address.length == 4) {
                // This maps it into IPv6.
                ends.putLong(0).putInt(0xffff);
            }
            ends.put(address).putShort((short) end.getPort());
        }
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(ends.array()));
        } catch (NoSuchAlgorithmException cause) {
            throw new AssertionError("every Java platform has SHA-256", cause);
        }
    }
}
