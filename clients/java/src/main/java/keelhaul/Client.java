package keelhaul;

import io.grpc.MethodDescriptor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import keelhaul.KeelhaulException.OutcomeUnknown;
import keelhaul.KeelhaulException.PartlyApplied;
import keelhaul.KeelhaulException.Refused;
import keelhaul.v1.KeelhaulGrpc;
import keelhaul.v1.LogEntry;
import keelhaul.v1.QueryReply;
import keelhaul.v1.QueryRequest;
import keelhaul.v1.ReferenceEntries;
import keelhaul.v1.ReferenceLookup;
import keelhaul.v1.RenewKeyRequest;
import keelhaul.v1.Statement;
import keelhaul.v1.StatementRequest;
import keelhaul.v1.SubmitReply;
import keelhaul.v1.SubmitRequest;
import keelhaul.v1.Transaction;

/**
 * A broker's way into a cluster: submissions that are applied exactly once, and reads that include them. It keeps one
 * connection to each gateway. Any number of threads may share it.
 */
public final class Client implements AutoCloseable {
    private final Gateways gateways;
    /** The highest sequence number that was acknowledged or queried at. */
    private final AtomicLong seen = new AtomicLong();

    /** Starts to connect, and does not wait for that. */
    public Client(Options options) {
        gateways = new Gateways(options);
    }

    /**
     * Applies a request once, and returns its results, which are durable. If the venue finds it too costly to take
     * whole, it goes in pieces, in order. An interruption leaves its outcome unknown.
     */
    public SubmitReply submit(Request request) throws Refused, OutcomeUnknown, PartlyApplied {
        return send(request, false);
    }

    /**
     * As {@link #submit}, for a request that may have been sent before. It is applied only once, and is
     * {@link Refused} only if no earlier copy can have been applied either.
     */
    public SubmitReply resend(Request request) throws Refused, OutcomeUnknown, PartlyApplied {
        if (request.txs().isEmpty()) {
            // This is another request, whose refusal would say nothing of the first.
            throw new OutcomeUnknown(Failure.unknown("a resend needs the request's transactions"), request, List.of());
        }
        return send(request, true);
    }

    private SubmitReply send(Request request, boolean wasSent) throws Refused, OutcomeUnknown, PartlyApplied {
        long deadline = deadline();
        SubmitReply.Builder all = SubmitReply.newBuilder().setReplayed(true);
        boolean isInDoubt = wasSent;
        for (int size = request.txs().size(); ; ) {
            int offset = all.getResultsCount(), left = request.txs().size() - offset, count = Math.min(size, left);
            var piece = SubmitRequest.newBuilder().setId(request.pieceId(offset).toString()).setLegs(request.legs());
            // The first piece shows the venue all the transactions, so that it holds the id to those that come later too.
            piece.addAllTxs(offset == 0 ? request.txs() : request.txs().subList(offset, offset + count));
            if (offset > 0) {
                piece.setPieceOf(request.txs().size());
            } else if (count < left) {
                piece.setTake(count);
            }
            var call = new Call<>(gateways, KeelhaulGrpc.getSubmitMethod(), piece.build(), isInDoubt);
            SubmitReply reply = call.run(deadline);
            if (reply != null) {
                reply.getResultsList().forEach(result -> seen.accumulateAndGet(result.getSeq(), Math::max));
                boolean isReplayed = all.getReplayed() && reply.getReplayed();
                if (all.mergeFrom(reply).setReplayed(isReplayed).getResultsCount() >= request.txs().size()) {
                    return all.build();
                }
                isInDoubt = wasSent;
                deadline = deadline();
                continue;
            }
            Failure failure = call.failure();
            size = failure.fits();
            if (size > 0 && size != count && size <= left) {
                // If another copy was cut elsewhere, its cut stands, and its sender may have gone on.
                wasSent |= failure.code().equals("id_conflict");
                isInDoubt = wasSent || call.isInDoubt();
                continue;
            }
            if (!failure.isRefusal() || call.isInDoubt() && !failure.isFinal()) {
                throw new OutcomeUnknown(failure, request, all.getResultsList());
            }
            if (offset > 0) {
                throw new PartlyApplied(failure, all.getResultsList());
            }
            throw new Refused(failure);
        }
    }

    /** The results that transactions would have had just now, each with a seq of 0. Nothing is sequenced. */
    public SubmitReply dryRun(List<Transaction> txs) throws Refused {
        return ask(KeelhaulGrpc.getSubmitMethod(), SubmitRequest.newBuilder().addAllTxs(txs).setDryRun(true).build());
    }

    /** Accounts at a point that includes all that this client has written or seen here. It needs no majority. */
    public QueryReply balances(Integer... accounts) throws Refused {
        var query = QueryRequest.newBuilder().addAllAccounts(List.of(accounts)).setMinSeq(seen.get());
        QueryReply reply = read(KeelhaulGrpc.getQueryMethod(), query.build());
        seen.accumulateAndGet(reply.getSeq(), Math::max);
        return reply;
    }

    /** Gives the entries that have a reference, and on which this broker may see it, however old they are. */
    public void findReference(String reference, Consumer<LogEntry> entries) throws Refused {
        var request = ReferenceLookup.newBuilder().setReference(reference);
        ReferenceEntries page;
        do {
            page = read(KeelhaulGrpc.getFindReferenceMethod(), request.build());
            page.getEntriesList().forEach(entries);
            request.setFrom(page.getNext());
        } while (page.hasNext());
    }

    /**
     * Gives all the pages of a statement, in the request's order. Each opens with the balances that the next older one
     * closed with, unless the account was with another broker in between.
     */
    public void statement(StatementRequest request, Consumer<Statement> pages) throws Refused {
        boolean isNewestFirst = request.getOrder().equals("newest");
        var unread = new ArrayDeque<StatementRequest>(List.of(request));
        while (!unread.isEmpty()) {
            StatementRequest asked = unread.pop();
            StatementRequest.Builder rest = asked.toBuilder().clearGeneration();
            Statement page;
            try {
                page = read(KeelhaulGrpc.getGetStatementMethod(), asked);
            } catch (Refused refusal) {
                if (!refusal.code().equals("forbidden") || refusal.next() == 0) {
                    throw refusal;
                }
                StatementRequest older = rest.clone().setTo(refusal.next() - 1).build();
                StatementRequest newer = rest.setFrom(refusal.next()).build();
                unread.push(isNewestFirst ? older : newer);
                unread.push(isNewestFirst ? newer : older);
                continue;
            }
            pages.accept(page);
            if (page.hasNext()) {
                if (!isNewestFirst && !rest.hasTo()) {
                    // The end is fixed, or the statement of a busy account would never reach it.
                    rest.setTo(read(KeelhaulGrpc.getQueryMethod(), QueryRequest.getDefaultInstance()).getSeq());
                }
                unread.push((isNewestFirst ? rest.setTo(page.getNext()) : rest.setFrom(page.getNext())).build());
            }
        }
    }

    /** Reads instructions, reservations and orders. */
    public OpenItems openItems() {
        return new OpenItems(this);
    }

    /** This broker's entries from a sequence number on. */
    public Feed feed(long from) {
        return feed(from, null);
    }

    /** As {@link #feed(long)}, for a position that was saved in a generation. It gets {@code recovered} unless that was kept. */
    public Feed feed(long from, String generation) {
        return new Feed(gateways, from, generation);
    }

    /** The name of the generation that last answered, or null. Save it with any sequence number that you save. */
    public String generation() {
        return gateways.generation;
    }

    /**
     * The key that replaces this client's, once that gets {@code recovered} with this generation. Reconcile your books
     * before you trade again. This client keeps its old key, so make another with the new one.
     */
    public String renewKey(String generation) throws Refused {
        return ask(KeelhaulGrpc.getRenewKeyMethod(), RenewKeyRequest.newBuilder().setGeneration(generation).build()).getKey();
    }

    /** Makes any of the API's reading calls, such as {@link KeelhaulGrpc#getGetAccountMethod}, at whichever gateway answers. */
    public <Q, A> A read(MethodDescriptor<Q, A> method, Q request) throws Refused {
        if (!String.valueOf(method.getBareMethodName()).matches("Query|(Get|List|Find|Summarize).*")) {
            throw new IllegalArgumentException(method.getFullMethodName() + " is not a read");
        }
        return ask(method, request);
    }

    private <Q, A> A ask(MethodDescriptor<Q, A> method, Q request) throws Refused {
        var call = new Call<>(gateways, method, request, false);
        A reply = call.run(deadline());
        if (reply == null) {
            throw new Refused(call.failure());
        }
        return reply;
    }

    private long deadline() {
        return gateways.now() + gateways.options.timeout().toNanos();
    }

    @Override
    public void close() {
        gateways.close();
    }
}
