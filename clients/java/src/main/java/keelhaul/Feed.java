package keelhaul;

import io.grpc.ClientCall;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import keelhaul.Gateways.Event;
import keelhaul.KeelhaulException.Refused;
import keelhaul.v1.FeedRequest;
import keelhaul.v1.KeelhaulGrpc;
import keelhaul.v1.LogEntry;
import keelhaul.v1.LogReply;

/** A broker's entries as they happen, with no gap or repeat whatever gateway fails. It is for one thread. */
public final class Feed implements AutoCloseable {
    /** A gateway's feed says something every second. */
    private static final long SILENCE_MILLIS = 2500;

    private final Gateways gateways;
    private int place;
    private long next;
    private boolean hasMarks;
    /** The generation in which that was saved, until a gateway has accepted it. */
    private String savedIn;
    /** When to give up, unless a gateway shows that it can serve the feed. A mere heartbeat does not. */
    private long deadline;
    private Iterator<LogEntry> batch = Collections.emptyIterator();
    private ClientCall<?, ?> call;
    private BlockingQueue<Event<LogReply>> events;

    Feed(Gateways gateways, long from, String generation) {
        this.gateways = gateways;
        place = gateways.preferred();
        next = from;
        savedIn = generation;
    }

    /** Makes it give every {@code set_price} that is {@code ok} too. Call this before taking the first entry. */
    public Feed withMarks() {
        hasMarks = true;
        return this;
    }

    /**
     * Waits for the next entry, however long that takes.
     *
     * @throws Refused if the key is refused, or all gateways fail for the timeout. A later call tries again.
     */
    public LogEntry next() throws Refused, InterruptedException {
        deadline = Long.MAX_VALUE;
        while (!batch.hasNext()) {
            Failure failure = receive();
            if (failure == null) {
                continue;
            }
            close();
            place = (place + 1) % gateways.count();
            boolean mayPass = failure.isFault() || failure.isOverload();
            deadline = Math.min(deadline, gateways.now() + gateways.options.timeout().toNanos());
            if (!mayPass || gateways.now() > deadline) {
                throw new Refused(failure);
            }
            TimeUnit.NANOSECONDS.sleep(Math.max(failure.retryAfter().toNanos(), Call.PAUSE_MIN));
        }
        return batch.next();
    }

    /** Takes one batch, or says why none came. */
    private Failure receive() throws InterruptedException {
        if (call == null) {
            events = new LinkedBlockingQueue<>();
            FeedRequest.Builder request = FeedRequest.newBuilder().setFrom(next).setMarks(hasMarks);
            if (savedIn != null) {
                request.setGeneration(savedIn);
            }
            call = gateways.send(place, KeelhaulGrpc.getFeedMethod(), request.build(), events::add);
        }
        Event<LogReply> event = events.poll(SILENCE_MILLIS, TimeUnit.MILLISECONDS);
        if (event == null || event.failure() != null) {
            return event == null ? Failure.unavailable("the feed fell silent") : event.failure();
        }
        batch = event.reply().getEntriesList().iterator();
        if (event.reply().getCaughtUp() || event.reply().getNext() > next) {
            deadline = Long.MAX_VALUE;
        }
        next = event.reply().getNext();
        savedIn = null;
        call.request(1);
        return null;
    }

    @Override
    public void close() {
        if (call != null) {
            call.cancel("the feed was closed", null);
            call = null;
        }
    }
}
