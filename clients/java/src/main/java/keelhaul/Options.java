package keelhaul;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * How to reach a cluster.
 *
 * @param gateways URLs, such as {@code https://gateway-1:7400}
 * @param key the broker's API key
 * @param ca the certificate, in PEM, of the authority to trust for https; or null, to trust the system's
 * @param timeout how long a call may take in all, or each piece of one
 * @param reportsOverload whether a refusal such as {@code overloaded} fails a call at once, instead of being waited out
 */
public record Options(List<String> gateways, String key, String ca, Duration timeout, boolean reportsOverload) {
    private record ClusterFile(List<String> gateways, Map<Integer, String> keys, String gateway_ca, String ca) {}

    public Options {
        gateways = gateways.stream().map(Options::trimmed).toList();
        key = trimmed(key);
        ca = ca == null ? null : trimmed(ca);
        if (!key.matches("[ -~]*")) {
            throw new IllegalArgumentException("the key is not printable ASCII");
        }
        if (gateways.isEmpty() || !gateways.stream().allMatch(url -> url.matches("https?://.+"))) {
            throw new IllegalArgumentException("the gateways must be URLs that begin with http:// or https://");
        }
    }

    /** Takes off what comes along from a file or the clipboard. */
    private static String trimmed(String text) {
        return text.replaceAll("^[\\uFEFF\\h\\v]+|[\\h\\v]+\\z", "");
    }

    /** The usual options: the timeout is 10 s, and overload is waited out. */
    public static Options of(List<String> gateways, String key) {
        return new Options(gateways, key, null, Duration.ofSeconds(10), false);
    }

    /** Takes the gateways, the authority and a broker's key from {@code cluster.json}. Broker 0 is the venue. */
    public static Options fromClusterFile(Path path, int broker) throws IOException {
        ClusterFile cluster;
        try {
            cluster = new Gson().fromJson(Files.readString(path), ClusterFile.class);
        } catch (CharacterCodingException cause) {
            throw new IOException(path + " is not UTF-8; if it was saved as UTF-16, save it again", cause);
        } catch (JsonParseException cause) {
            throw new IOException(path + " is not a cluster file: " + cause.getMessage(), cause);
        }
        if (cluster == null || cluster.keys == null || !cluster.keys.containsKey(broker)) {
            throw new IOException(path + " has no key of broker " + broker);
        }
        return of(cluster.gateways, cluster.keys.get(broker))
                .withCa(cluster.gateway_ca != null ? cluster.gateway_ca : cluster.ca);
    }

    public Options withCa(String pem) {
        return new Options(gateways, key, pem, timeout, reportsOverload);
    }

    public Options withTimeout(Duration limit) {
        return new Options(gateways, key, ca, limit, reportsOverload);
    }

    public Options reportingOverload() {
        return new Options(gateways, key, ca, timeout, true);
    }

    /** It leaves the key out, so that it cannot slip into a log. */
    @Override
    public String toString() {
        return "Options" + gateways;
    }
}
