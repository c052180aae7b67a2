package keelhaul;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import keelhaul.v1.TransactionResult;

/** The failure of a call. Its class says what it proves about the request. */
public abstract sealed class KeelhaulException extends Exception {
    private final String code;
    private final transient Recovery recovery;

    private KeelhaulException(String code, String message, Failure cause) {
        super(code + ": " + message);
        this.code = code;
        recovery = cause.recovery();
    }

    /** The API's code, such as {@code overloaded}. */
    public String code() {
        return code;
    }

    /** What the venue said of its recovery, with {@code recovered} or with an unknown outcome that it led to. */
    public Optional<Recovery> recovery() {
        return Optional.ofNullable(recovery);
    }

    /** The call added nothing to the sequence, and never will. It is the only way for a read to fail. */
    public static final class Refused extends KeelhaulException {
        private final Duration retryAfter;
        private final long next;

        Refused(Failure failure) {
            super(failure.isRefusal() ? failure.code() : "unavailable", failure.message(), failure);
            retryAfter = failure.retryAfter();
            next = failure.next();
        }

        /** The number that the API gave with it, to go on from, or zero. */
        public long next() {
            return next;
        }

        /** The wait that the venue asked for, or zero. */
        public Duration retryAfter() {
            return retryAfter;
        }
    }

    /** The request may have been sequenced, or may yet be. {@link Client#resend} finds out. */
    public static final class OutcomeUnknown extends KeelhaulException {
        private final transient Request request;
        private final transient List<TransactionResult> applied;

        OutcomeUnknown(Failure failure, Request request, List<TransactionResult> applied) {
            super("outcome_unknown", "it may have been sequenced (" + failure.code() + ": " + failure.message() + ")", failure);
            this.request = request;
            this.applied = List.copyOf(applied);
        }

        /** The request, with its id. */
        public Request request() {
            return request;
        }

        /** The results so far, if it went in pieces. */
        public List<TransactionResult> applied() {
            return applied;
        }
    }

    /** The request had to go in pieces, and one after the first was refused. */
    public static final class PartlyApplied extends KeelhaulException {
        private final transient List<TransactionResult> applied;

        PartlyApplied(Failure failure, List<TransactionResult> applied) {
            super(failure.code(), failure.message() + "; the first " + applied.size() + " transactions were applied", failure);
            this.applied = List.copyOf(applied);
        }

        /** The results of the first transactions. The rest were not applied. */
        public List<TransactionResult> applied() {
            return applied;
        }
    }
}
