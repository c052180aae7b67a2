package keelhaul;

import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Set;

/** Why one copy of a request failed. With {@code too_large}, the first {@code fits} transactions would be taken. */
record Failure(String code, String message, Duration retryAfter, int fits, boolean blamesContents, Recovery recovery) {
    /** A code that is not listed here promises nothing. */
    private static final Set<String> REFUSALS = Set.of(
            "malformed", "too_large", "unauthenticated", "forbidden", "not_found", "pruned", "id_conflict", "expired",
            "overloaded", "settlement_backlog", "unavailable", "halted", "storage_full", "recovered");

    private static final Failure UNIMPLEMENTED = unknown("the gateway, or something in between, does not know this call");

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
            return UNIMPLEMENTED;
        }
        if (code == null) {
            return unknown(status.getCode() + ", " + status.getDescription());
        }
        Duration retryAfter = Duration.ofMillis(number(trailers, "keelhaul-retry-after-ms"));
        boolean isFinal = "true".equals(trailers.get(key("keelhaul-final")));
        String kept = trailers.get(key("keelhaul-kept-through"));
        boolean isRecovered = kept != null && kept.matches("[0-9]{1,18}");
        Recovery recovery = isRecovered ? new Recovery(trailers.get(Gateways.GENERATION), Long.parseLong(kept)) : null;
        return new Failure(code, status.getDescription(), retryAfter, number(trailers, "keelhaul-fits"), isFinal, recovery);
    }

    static Failure of(keelhaul.v1.Error told) {
        Recovery recovery = told.hasKeptThrough() ? new Recovery(told.getGeneration(), told.getKeptThrough()) : null;
        Duration retryAfter = Duration.ofMillis(told.getRetryAfterMs());
        return new Failure(told.getCode(), told.getMessage(), retryAfter, told.getFits(), told.getFinal(), recovery);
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
        return code.equals("malformed") || code.equals("too_large") || code.equals("not_found") || this == UNIMPLEMENTED;
    }

    /** Whether another gateway may do better. */
    boolean isFault() {
        return !isRefusal() || code.equals("unavailable");
    }

    /** Whether it holds for every copy of the request, and not only for the one that was refused. */
    boolean isFinal() {
        return blamesContents || code.equals("expired") || code.equals("id_conflict");
    }
}
