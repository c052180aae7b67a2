package keelhaul;

import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keelhaul.v1.RenewKeyRequest;

/** A connection to each gateway, and what all calls learn of them together. Times are in nanoseconds. */
final class Gateways {
    /** A request is late after twice the usual wait, but within these bounds. */
    private static final long LATE_MIN = Duration.ofMillis(10).toNanos(), LATE_MAX = Duration.ofSeconds(1).toNanos();
    /** A gateway answers within 5 s. */
    static final long COPY_TIMEOUT_SECONDS = 6;
    /** An attempt to connect is given up this long after the first call that it has failed. */
    private static final long STALL_MAX = Duration.ofSeconds(10).toNanos();
    /**
     * Thousands of clients lose a gateway together. So each dials it after a random part of the first time, unless the
     * others fail a request, or make it late by the second.
     */
    static final long REDIAL_SPREAD = Duration.ofSeconds(20).toNanos(), REDIAL_LATENESS = Duration.ofMillis(100).toNanos();
    private static final long REDIAL_POLL = Duration.ofMillis(500).toNanos();
    static final String CANNOT_CONNECT = "cannot connect to ";
    /** A page of the log or of a statement is larger than gRPC takes by default. */
    private static final int REPLY_BYTES_MAX = 64 << 20;
    /** Every answer names the venue's generation in this header. In a call it names that of a position in the sequence. */
    static final Metadata.Key<String> GENERATION = Failure.key("keelhaul-generation");

    /** A call names the URL that was dialed. Its answer names the connection that it came by, which may be a proxy's. */
    private static final Metadata.Key<String> URL = Failure.key("keelhaul-url"), PROXIED = Failure.key("keelhaul-proxied");

    /** A message, or the failure that ended the call. A proxy may have sent a copy before the one that this answers. */
    record Event<T>(int gateway, T reply, Failure failure, boolean isProxied) {}

    final Options options;
    /** That of the last call that succeeded, or null. */
    volatile String generation;
    final List<Batcher> batchers;
    private final List<ManagedChannel> channels;
    /** When a channel first failed to send a call, if its state has not changed since. */
    private final Map<ManagedChannel, Long> stalledSince = new ConcurrentHashMap<>();
    /** The path in each gateway's URL, which goes before each call's. */
    private final List<String> prefixes;
    private final long origin = System.nanoTime();
    /** These only guide the choice of a gateway and a moment, so an update that is lost in a race does no harm. */
    private volatile int preferred;
    private volatile long usualWait, overloadedUntil;

    Gateways(Options options) {
        this.options = options;
        prefixes = options.gateways().stream().map(url -> URI.create(url).getRawPath().replaceAll("^/|/+$", "")).toList();
        channels = new CopyOnWriteArrayList<>(options.gateways().stream().map(this::idleChannel).toList());
        batchers = IntStream.range(0, channels.size()).mapToObj(gateway -> new Batcher(this, gateway)).toList();
        preferred = ThreadLocalRandom.current().nextInt(channels.size());
        // A late request should not have to wait for a handshake with the second gateway.
        IntStream.range(0, count()).forEach(gateway -> keepDialing(gateway, 0));
    }

    private ManagedChannel idleChannel(String gateway) {
        URI url = URI.create(gateway);
        boolean isPlain = url.getScheme().equals("http");
        String port = url.getAuthority().matches(".*:[0-9]+") ? "" : isPlain ? ":80" : ":443";
        return Grpc.newChannelBuilder(url.getAuthority() + port, credentials(url))
                .proxyDetector(isPlain ? null : HttpsProxy.detector().orElse(null))
                .maxInboundMessageSize(REPLY_BYTES_MAX)
                .keepAliveTime(2 * COPY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(COPY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .disableRetry()
                .directExecutor()
                .build();
    }

    /** gRPC itself dials a connection that broke only for the next call. */
    private synchronized void keepDialing(int gateway, long dialAt) {
        ManagedChannel channel = channels.get(gateway);
        if (channel.isShutdown()) {
            return;
        }
        boolean isDue = now() >= dialAt;
        // One that has failed it dials again after about a second. That cannot be set, nor stopped but by a new channel.
        if (channel.getState(isDue) == ConnectivityState.TRANSIENT_FAILURE && !IntStream.range(0, count()).allMatch(this::isLost)) {
            channels.set(gateway, idleChannel(options.gateways().get(gateway))).shutdown();
            stalledSince.remove(channel);
        }
        long next = isDue ? now() + ThreadLocalRandom.current().nextLong(REDIAL_SPREAD) : dialAt;
        CompletableFuture.delayedExecutor(REDIAL_POLL, TimeUnit.NANOSECONDS).execute(() -> keepDialing(gateway, next));
    }

    boolean isLost(int gateway) {
        return channels.get(gateway).getState(false) != ConnectivityState.READY;
    }

    private ChannelCredentials credentials(URI url) {
        if (url.getScheme().equals("http")) {
            return InsecureChannelCredentials.create();
        }
        TlsChannelCredentials.Builder tls = TlsChannelCredentials.newBuilder();
        try {
            byte[] pem = options.ca() == null ? null : options.ca().getBytes(StandardCharsets.US_ASCII);
            return (pem == null ? tls : tls.trustManager(new ByteArrayInputStream(pem))).build();
        } catch (IOException impossible) {
            throw new AssertionError("reading from memory cannot fail", impossible);
        }
    }

    /** Sends a request once. The listener gets the first message, and one more for each that is asked of the call. */
    <Q, A> ClientCall<Q, A> send(int gateway, MethodDescriptor<Q, A> method, Q request, Consumer<Event<A>> listener) {
        var departure = new Departure();
        CallOptions callOptions = CallOptions.DEFAULT.withStreamTracerFactory(departure);
        if (method.getType() == MethodDescriptor.MethodType.UNARY) {
            callOptions = callOptions.withDeadlineAfter(COPY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
        ManagedChannel channel = channels.get(gateway);
        // A caller that is itself serving a gRPC call would otherwise lend its own deadline and cancellation.
        Context previous = Context.ROOT.attach();
        ClientCall<Q, A> call = channel.newCall(under(prefixes.get(gateway), method), callOptions);
        Context.ROOT.detach(previous);
        var headers = new Metadata();
        headers.put(Failure.key("authorization"), "Bearer " + options.key());
        headers.put(URL, options.gateways().get(gateway));
        if (generation != null) {
            headers.put(GENERATION, generation);
        }
        call.start(new ClientCall.Listener<>() {
            private boolean isAnswered, isProxied;
            private String named;

            /** Whether the gateway got the call over another connection than this one. */
            private boolean marksProxy(Metadata answer) {
                return answer.containsKey(PROXIED) && !answer.get(PROXIED).equals(ConnectionMark.of(call.getAttributes()));
            }

            @Override
            public void onHeaders(Metadata answer) {
                named = answer.get(GENERATION);
                isProxied = marksProxy(answer);
            }

            @Override
            public void onMessage(A reply) {
                // What a client has seen before it renews its key is not of the generation that renews it.
                if (named != null && !(request instanceof RenewKeyRequest)) {
                    generation = named;
                }
                isAnswered = method.getType() == MethodDescriptor.MethodType.UNARY;
                listener.accept(new Event<>(gateway, reply, null, isProxied));
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                Status.Code code = status.getCode();
                if (!departure.hasLeft && (code == Status.Code.UNAVAILABLE || code == Status.Code.DEADLINE_EXCEEDED)) {
                    // A lost gateway gets a call only if no other serves.
                    channel.resetConnectBackoff();
                    redialIfStalled(channel);
                    String why = CANNOT_CONNECT + options.gateways().get(gateway) + ": " + Failure.describe(status);
                    listener.accept(new Event<>(gateway, null, Failure.unavailable(why), false));
                } else if (!isAnswered) {
                    isProxied |= marksProxy(trailers);
                    listener.accept(new Event<>(gateway, null, Failure.of(status, trailers), isProxied));
                }
            }
        }, headers);
        call.request(1);
        call.sendMessage(request);
        call.halfClose();
        return call;
    }

    /** gRPC has no timeout for the handshake of HTTP/2, and probes a connection only after it. */
    private void redialIfStalled(ManagedChannel channel) {
        ConnectivityState state = channel.getState(false);
        if (state != ConnectivityState.CONNECTING && state != ConnectivityState.TRANSIENT_FAILURE) {
            return;
        }
        Long since = stalledSince.putIfAbsent(channel, now());
        if (since == null) {
            channel.notifyWhenStateChanged(state, () -> stalledSince.remove(channel));
        } else if (now() - since > STALL_MAX && stalledSince.remove(channel, since)) {
            channel.enterIdle();
        }
    }

    private static <Q, A> MethodDescriptor<Q, A> under(String prefix, MethodDescriptor<Q, A> method) {
        return prefix.isEmpty() ? method : method.toBuilder().setFullMethodName(prefix + "/" + method.getFullMethodName()).build();
    }

    /** Notes whether a call was ever given to a connection. If not, it cannot have reached a gateway. */
    private static final class Departure extends ClientStreamTracer.Factory {
        volatile boolean hasLeft;

        @Override
        public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
                @Override
                public void outboundMessage(int number) {
                    hasLeft = true;
                }
            };
        }
    }

    int count() {
        return channels.size();
    }

    /** A clock that begins at 0, so that its readings can be compared directly. */
    long now() {
        return System.nanoTime() - origin;
    }

    /** The gateway that answered last. */
    int preferred() {
        return preferred;
    }

    /** How long a copy may be silent before another is sent. Second copies would only add to an overload. */
    long patience(boolean isQuick) {
        return isQuick && now() >= overloadedUntil ? Math.min(Math.max(2 * usualWait, LATE_MIN), LATE_MAX) : LATE_MAX;
    }

    void learn(Event<?> event, boolean isSubmission, long waited) {
        Failure failure = event.failure();
        if (failure == null && isSubmission) {
            usualWait += (waited - usualWait) / 8;
        } else if (failure != null && failure.isOverload()) {
            overloadedUntil = now() + failure.retryAfter().toNanos() + LATE_MAX;
        }
        if (failure == null || !failure.isFault()) {
            preferred = event.gateway();
        }
    }

    synchronized void close() {
        channels.forEach(ManagedChannel::shutdownNow);
    }
}
