package keelhaul;

import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ProxyDetector;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** {@code HTTPS_PROXY} and {@code NO_PROXY}, of which Java itself knows nothing. */
final class HttpsProxy {
    private static final String ADDRESS = "[0-9]+(\\.[0-9]+){3}|[0-9a-f]*:[0-9a-f:.]*";

    private HttpsProxy() {}

    /** Is empty where Java's own settings decide: if {@code https.proxyHost} is set, or the variable is not. */
    static Optional<ProxyDetector> detector() {
        return variable("HTTPS_PROXY").filter(url -> System.getProperty("https.proxyHost") == null).map(url -> target -> {
            if (!(target instanceof InetSocketAddress gateway) || isExcepted(gateway.getHostString())) {
                return null;
            }
            URI proxy = URI.create(url.contains("://") ? url : "http://" + url);
            var address = new InetSocketAddress(InetAddress.getByName(proxy.getHost()), proxy.getPort() < 0 ? 80 : proxy.getPort());
            var route = HttpConnectProxiedSocketAddress.newBuilder().setTargetAddress(gateway).setProxyAddress(address);
            if (proxy.getUserInfo() != null) {
                String[] user = proxy.getUserInfo().split(":", 2);
                route.setUsername(user[0]).setPassword(user.length > 1 ? user[1] : "");
            }
            return route.build();
        });
    }

    private static Optional<String> variable(String name) {
        return Stream.of(name, name.toLowerCase(Locale.ROOT)).map(System::getenv).filter(it -> it != null && !it.isBlank()).findFirst();
    }

    private static boolean isExcepted(String name) {
        String host = name.replaceAll("[\\[\\]]", "").toLowerCase(Locale.ROOT);
        String list = "localhost,127.0.0.0/8,::1," + variable("NO_PROXY").orElse("").toLowerCase(Locale.ROOT);
        return Stream.of(list.split("[,\\s]+"))
                .anyMatch(it -> it.equals("*") || ("." + host).endsWith(it.startsWith(".") ? it : "." + it) || isIn(host, it));
    }

    private static boolean isIn(String host, String network) {
        if (!host.matches(ADDRESS) || !network.matches("(" + ADDRESS + ")(/[0-9]{1,3})?")) {
            return false;
        }
        try {
            String[] parts = network.split("/");
            byte[] one = InetAddress.getByName(host).getAddress(), other = InetAddress.getByName(parts[0]).getAddress();
            int freeBits = parts.length > 1 ? 8 * one.length - Integer.parseInt(parts[1]) : 0;
            return one.length == other.length && new BigInteger(1, one).xor(new BigInteger(1, other)).bitLength() <= freeBits;
        } catch (UnknownHostException notAnAddress) {
            return false;
        }
    }
}
