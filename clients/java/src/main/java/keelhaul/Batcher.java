package keelhaul;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import keelhaul.Gateways.Event;
import keelhaul.v1.KeelhaulGrpc;
import keelhaul.v1.SubmitEachReply;
import keelhaul.v1.SubmitEachRequest;
import keelhaul.v1.SubmitReply;
import keelhaul.v1.SubmitRequest;
import keelhaul.v1.Transaction;

/**
 * Sends the payments that have gathered for one gateway in one call. This lies beneath the retries, so each copy keeps
 * its own id and outcome. There is no timer: a copy waits only while the gateway has all the calls that it may.
 */
final class Batcher {
    private static final int CALLS_MAX = 8, BATCH_MAX = 1000, PAYMENT_TXS_MAX = 4, PAYMENT_BYTES_MAX = 4 << 10;
    private static final Executor AFTER_FAILURES = Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task, "keelhaul");
        thread.setDaemon(true);
        return thread;
    });

    private static final class Payment {
        final SubmitRequest request;
        final Consumer<Event<SubmitReply>> listener;
        volatile boolean isWithdrawn;

        Payment(SubmitRequest request, Consumer<Event<SubmitReply>> listener) {
            this.request = request;
            this.listener = listener;
        }
    }

    private final Gateways gateways;
    private final int gateway;
    private final Queue<Payment> waiting = new ArrayDeque<>();
    private int calls;

    Batcher(Gateways gateways, int gateway) {
        this.gateways = gateways;
        this.gateway = gateway;
    }

    /** A request goes alone if it may be slow, and would hold the others up, or if it must not wait, as a freeze. */
    static boolean takes(SubmitRequest request) {
        if (request.getLegs() || request.getTxsCount() > PAYMENT_TXS_MAX) {
            return false;
        }
        for (Transaction tx : request.getTxsList()) {
            if (tx.hasSetFrozen() || tx.hasSetAuthority() || tx.hasSetAsset() || tx.hasSetRule() || tx.hasInstallRule()) {
                return false;
            }
        }
        return request.getSerializedSize() <= PAYMENT_BYTES_MAX;
    }

    /** Returns what withdraws the copy, unless it has left. */
    Runnable add(SubmitRequest request, Consumer<Event<SubmitReply>> listener) {
        var payment = new Payment(request, listener);
        boolean hasPlace;
        synchronized (this) {
            waiting.add(payment);
            hasPlace = calls < CALLS_MAX;
            calls += hasPlace ? 1 : 0;
        }
        if (hasPlace) {
            sendNext();
        }
        return () -> payment.isWithdrawn = true;
    }

    /** Gives up its caller's place among the calls if nothing waits. */
    private synchronized List<Payment> take() {
        var batch = new ArrayList<Payment>();
        while (!waiting.isEmpty() && batch.size() < BATCH_MAX) {
            Payment payment = waiting.remove();
            if (!payment.isWithdrawn) {
                batch.add(payment);
            }
        }
        calls -= batch.isEmpty() ? 1 : 0;
        return batch;
    }

    private void sendNext() {
        List<Payment> batch = take();
        if (batch.size() == 1) {
            sendAlone(batch.get(0).request, batch.get(0).listener.andThen(this::goOnAfter));
        } else if (!batch.isEmpty()) {
            var each = SubmitEachRequest.newBuilder();
            batch.forEach(payment -> each.addRequests(payment.request));
            gateways.send(gateway, KeelhaulGrpc.getSubmitEachMethod(), each.build(), event -> {
                goOnAfter(event);
                shareOut(batch, event);
            });
        }
    }

    /** A call can fail before `send` returns, and a run of those must not fill the stack. */
    private void goOnAfter(Event<?> event) {
        if (event.failure() == null) {
            sendNext();
        } else {
            AFTER_FAILURES.execute(this::sendNext);
        }
    }

    private void sendAlone(SubmitRequest request, Consumer<Event<SubmitReply>> listener) {
        gateways.send(gateway, KeelhaulGrpc.getSubmitMethod(), request, listener);
    }

    private void shareOut(List<Payment> batch, Event<SubmitEachReply> event) {
        boolean isShort = event.failure() == null && event.reply().getAnswersCount() != batch.size();
        Failure failure = isShort ? Failure.unknown("the gateway did not answer each request") : event.failure();
        for (int place = 0; place < batch.size(); place++) {
            Payment payment = batch.get(place);
            if (failure != null && failure.blamesCall()) {
                sendAlone(payment.request, payment.listener);
            } else if (failure != null) {
                payment.listener.accept(new Event<>(gateway, null, failure, event.isProxied()));
            } else {
                var answer = event.reply().getAnswers(place);
                payment.listener.accept(answer.hasReply()
                        ? new Event<>(gateway, answer.getReply(), null, event.isProxied())
                        : new Event<>(gateway, null, Failure.of(answer.getError()), event.isProxied()));
            }
        }
    }
}
