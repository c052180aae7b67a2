package keelhaul;

import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Set;

/** Why one copy of a request failed. With {@code too_large}, the first {@code fits} transactions would be taken. */
record Failure(
        String code, String message, Duration retryAfter, int fits, boolean blamesContents, Recovery recovery, long next) {
    /** A code that is not listed here promises nothing. */
    private static final Set<String> REFUSALS = Set.of(
            "malformed", "too_large", "unauthenticated", "forbidden", "not_found", "pruned", "id_conflict", "expired",
            "overloaded", "settlement_backlog", "unavailable", "halted", "storage_full", "recovered");

    private static final String UNIMPLEMENTED = "the gateway, or something in between, does not know this call: ";

    Failure(String code, String message, Duration retryAfter, int fits, boolean blamesContents, Recovery recovery) {
        this(code, message, retryAfter, fits, blamesContents, recovery, 0);
    }

    static Failure unknown(String message) {
        return new Failure("outcome_unknown", message, Duration.ZERO, 0, false, null);
    }

    static Failure unavailable(String message) {
        return new Failure("unavailable", message, Duration.ZERO, 0, false, null);
    }

    /** Reads a failed call's trailers. Its status would not do: {@code UNAVAILABLE} may be a broken connection too. */
    static Failure of(Status status, Metadata trailers) {
        String code = trailers.get(key("keelhaul-code"));
        if (code == null && status.getCode() == Status.Code.UNIMPLEMENTED) {
            return unknown(UNIMPLEMENTED + describe(status));
        }
        if (code == null) {
            return unknown(describe(status));
        }
        Duration retryAfter = Duration.ofMillis(number(trailers, "keelhaul-retry-after-ms"));
        boolean isFinal = "true".equals(trailers.get(key("keelhaul-final")));
        String kept = trailers.get(key("keelhaul-kept-through"));
        boolean isRecovered = kept != null && kept.matches("[0-9]{1,18}");
        Recovery recovery = isRecovered ? new Recovery(trailers.get(Gateways.GENERATION), Long.parseLong(kept)) : null;
        String next = trailers.get(key("keelhaul-next"));
        return new Failure(code, status.getDescription(), retryAfter, number(trailers, "keelhaul-fits"), isFinal, recovery,
                next != null && next.matches("[0-9]{1,18}") ? Long.parseLong(next) : 0);
    }

    static Failure of(keelhaul.v1.Error told) {
        Recovery recovery = told.hasKeptThrough() ? new Recovery(told.getGeneration(), told.getKeptThrough()) : null;
        Duration retryAfter = Duration.ofMillis(told.getRetryAfterMs());
        return new Failure(told.getCode(), told.getMessage(), retryAfter, told.getFits(), told.getFinal(), recovery, told.getNext());
    }

    /** A status that is not a gateway's, with all that led to it. Its own description is often just "io exception". */
    static String describe(Status status) {
        var text = new StringBuilder(status.getDescription() == null ? status.getCode().name()
                : status.getDescription().replaceAll("\\sChannel Pipeline: .*", ""));
        for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
            text.append(": ").append(cause.getClass().getSimpleName());
            if (cause.getMessage() != null && text.indexOf(cause.getMessage()) < 0) {
                text.append(": ").append(cause.getMessage());
            }
        }
        if (text.indexOf("was not SETTINGS") >= 0) {
            text.append(" (the port may expect TLS, or be a proxy's that does not pass gRPC on)");
        } else if (text.indexOf("NO_APPLICATION_PROTOCOL") >= 0) {
            text.append(" (a proxy does not offer HTTP/2, which gRPC needs)");
        }
        return text.toString();
    }

    static Metadata.Key<String> key(String name) {
        return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
    }

    private static int number(Metadata trailers, String name) {
        String text = trailers.get(key(name));
        return text != null && text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    }

    boolean isRefusal() {
        return REFUSALS.contains(code);
    }

    /** Whether the venue, or this broker's share of it, is full. */
    boolean isOverload() {
        return code.equals("overloaded") || code.equals("settlement_backlog") || code.equals("storage_full");
    }

    /** Whether a call of several requests was refused for its own form, which says nothing of any of them. */
    boolean blamesCall() {
        return code.equals("malformed") || code.equals("too_large") || code.equals("not_found")
                || String.valueOf(message).startsWith(UNIMPLEMENTED);
    }

    /** Whether another gateway may do better. */
    boolean isFault() {
        return !isRefusal() || code.equals("unavailable");
    }

    /** Whether it holds for every copy of the request, and not only for the one that was refused. */
    boolean isFinal() {
        // A gateway of 0.5.0 says `final` of passing refusals too.
        boolean mayBeFinal = code.equals("malformed") || code.equals("too_large") || code.equals("forbidden");
        return blamesContents && mayBeFinal || code.equals("expired") || code.equals("id_conflict");
    }
}
