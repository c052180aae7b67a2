package keelhaul;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import keelhaul.Gateways.Event;
import keelhaul.v1.KeelhaulGrpc;
import keelhaul.v1.SubmitReply;
import keelhaul.v1.SubmitRequest;
import keelhaul.v1.Transaction;

/** Gets one request answered, by whichever gateway can. clients/README.md gives the rules. Times are in nanoseconds. */
final class Call<Q, A> {
    /** The pause after a refusal, unless the venue asks for a longer one. It doubles. */
    static final long PAUSE_MIN = Duration.ofMillis(20).toNanos(), PAUSE_MAX = Duration.ofMillis(500).toNanos();
    private static final long NEVER = Long.MAX_VALUE;
    /** A gateway reads no longer message. Every request that it would take fits, so no longer one was ever applied. */
    private static final int MESSAGE_BYTES_MAX = 8 << 20;

    private record Copy(Runnable cancel, long sentAt) {}

    private final Gateways gateways;
    private final MethodDescriptor<Q, A> method;
    private final Q request;
    private final boolean isSubmission, isPayment;
    private final BlockingQueue<Event<A>> events = new LinkedBlockingQueue<>();
    private final Map<Integer, Copy> underWay = new HashMap<>();
    private final BitSet tried = new BitSet();
    /** The gateways to which its last copy could not connect, and why. */
    private final Map<Integer, String> unreached = new HashMap<>();
    /**
     * A copy that went unanswered may land at any time, and the refusal of another does not say otherwise. So this
     * counts the copies that have left and have not themselves been refused.
     */
    private int unrefused;
    private int faults;
    private long heldUntil, advised, pause = PAUSE_MIN;
    private Failure failure = Failure.unknown("no gateway answered in time");

    Call(Gateways gateways, MethodDescriptor<Q, A> method, Q request, boolean wasSent) {
        this.gateways = gateways;
        this.method = method;
        this.request = request;
        isSubmission = request instanceof SubmitRequest submission && !submission.getDryRun();
        isPayment = isSubmission && !wasSent && Batcher.takes((SubmitRequest) request);
        unrefused = wasSent ? 1 : 0;
    }

    boolean isInDoubt() {
        return isSubmission && unrefused > 0;
    }

    /** Why {@link #run} gave no answer. */
    Failure failure() {
        return failure;
    }

    /** Sends copies until one is answered. Returns null if the request fails for good, or the deadline comes. */
    A run(long deadline) {
        if (request instanceof SubmitRequest it && it.getSerializedSize() > MESSAGE_BYTES_MAX) {
            failure = new Failure("too_large", "a request holds at most 8 MiB", Duration.ZERO, 0, true, null);
            return null;
        }
        if (request instanceof SubmitRequest it && it.getTxsList().stream().anyMatch(Call::hasHalfACharacter)) {
            failure = new Failure("malformed", "a reference or a memo has half of a surrogate pair", Duration.ZERO, 0, true, null);
            return null;
        }
        try {
            return race(deadline);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            failure = Failure.unknown("the thread was interrupted");
            return null;
        } finally {
            underWay.values().forEach(copy -> copy.cancel().run());
        }
    }

    /** Protobuf would send a question mark in its place. */
    private static boolean hasHalfACharacter(Transaction tx) {
        return tx.hasMemo() && !isUnicode(tx.getMemo()) || tx.hasReference() && !isUnicode(tx.getReference());
    }

    private static boolean isUnicode(String text) {
        return text.codePoints().noneMatch(it -> Character.getType(it) == Character.SURROGATE);
    }

    private A race(long deadline) throws InterruptedException {
        int place = gateways.preferred();
        for (long now; (now = gateways.now()) < end(deadline); ) {
            int chosen = choose(place);
            long sendAt = Math.max(heldUntil, lateAt(chosen));
            sendAt = Math.max(sendAt, now) < deadline ? sendAt : NEVER;
            if (sendAt <= now && events.isEmpty()) {
                unrefused++;
                tried.set(chosen);
                underWay.put(chosen, new Copy(send(chosen), now));
                place = (chosen + 1) % gateways.count();
                continue;
            }
            if (sendAt >= deadline && underWay.isEmpty()) {
                break;
            }
            Event<A> event = events.poll(Math.min(sendAt, end(deadline)) - now, TimeUnit.NANOSECONDS);
            if (event != null) {
                gateways.learn(event, isSubmission, gateways.now() - underWay.remove(event.gateway()).sentAt());
                if (event.failure() == null || !goesOnAfter(withOtherCauses(event), event.isProxied())) {
                    return event.reply();
                }
            }
        }
        return null;
    }

    /** The next gateway in turn, but one that is lost only after all the others have been tried. */
    private int choose(int start) {
        int chosen = -1;
        for (int step = 0; step < gateways.count(); step++) {
            int place = (start + step) % gateways.count();
            if (!tried.get(place) && !gateways.isLost(place)) {
                return place;
            }
            chosen = chosen < 0 && !underWay.containsKey(place) ? place : chosen;
        }
        return chosen;
    }

    /** A failure to connect names every gateway that cannot be reached. */
    private Failure withOtherCauses(Event<A> event) {
        if (!String.valueOf(event.failure().message()).startsWith(Gateways.CANNOT_CONNECT)) {
            unreached.remove(event.gateway());
            return event.failure();
        }
        unreached.put(event.gateway(), event.failure().message());
        return Failure.unavailable(String.join("; ", unreached.values()));
    }

    /** A copy that is most likely still connecting is heard out beyond the deadline, if nothing else leaves a doubt. */
    private long end(long deadline) {
        boolean isConnecting = !unreached.isEmpty() && isInDoubt() && unrefused == underWay.size()
                && underWay.keySet().stream().allMatch(unreached::containsKey);
        return isConnecting ? deadline + TimeUnit.SECONDS.toNanos(Gateways.COPY_TIMEOUT_SECONDS) : deadline;
    }

    /** Returns what cancels the copy. */
    @SuppressWarnings("unchecked") // A payment's answer is a SubmitReply.
    private Runnable send(int gateway) {
        if (isPayment) {
            return gateways.batchers.get(gateway).add((SubmitRequest) request, (Event<SubmitReply> it) -> events.add((Event<A>) it));
        }
        var call = gateways.send(gateway, method, request, events::add);
        return () -> call.cancel("another copy was answered, or time ran out", null);
    }

    /** When to send another copy, if those under way stay silent. Each wait is twice the one before. */
    private long lateAt(int chosen) {
        if (underWay.size() == gateways.count()) {
            return NEVER;
        }
        long patience = gateways.patience(isSubmission || method == KeelhaulGrpc.getQueryMethod());
        long oldest = underWay.values().stream().mapToLong(Copy::sentAt).min().orElse(0);
        long lateness = !underWay.isEmpty() && gateways.isLost(chosen) ? Gateways.REDIAL_LATENESS : 0;
        return oldest + patience * ((1L << underWay.size()) - 1) + lateness;
    }

    private boolean goesOnAfter(Failure next, boolean isProxied) {
        unrefused -= next.isRefusal() && !isProxied ? 1 : 0;
        failure = heldUntil == NEVER ? failure : next;
        advised = Math.max(advised, next.retryAfter().toNanos());
        if (next.isFault()) {
            // The next gateway is tried at once, until all have failed.
            if (++faults == gateways.count()) {
                hold();
            }
        } else if (next.isOverload() && (!gateways.options.reportsOverload() || isInDoubt())) {
            hold();
        } else if (isInDoubt() && !next.isFinal() && next.fits() == 0) {
            // Sending more is useless, but a copy that is still under way may bring results.
            heldUntil = NEVER;
        } else {
            failure = next;
            return false;
        }
        return true;
    }

    private void hold() {
        long wait = Math.max(advised, pause) + ThreadLocalRandom.current().nextLong(pause);
        heldUntil = Math.max(heldUntil, gateways.now() + wait);
        pause = Math.min(2 * pause, PAUSE_MAX);
        advised = faults = 0;
    }
}
