import io.grpc.MethodDescriptor;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keelhaul.Amounts;
import keelhaul.Client;
import keelhaul.KeelhaulException;
import keelhaul.Options;
import keelhaul.Request;
import keelhaul.v1.FillOrders;
import keelhaul.v1.KeelhaulGrpc;
import keelhaul.v1.QueryRequest;
import keelhaul.v1.SetDate;
import keelhaul.v1.Statement;
import keelhaul.v1.StatementRequest;
import keelhaul.v1.Transaction;

/** Lets the conformance suite work the client. crates/cli/tests/clients/driver.rs describes the commands. */
public class Driver {
    public static void main(String[] arguments) throws Exception {
        Options options = Options.fromClusterFile(Path.of(arguments[0]), 1)
                .withTimeout(Duration.ofSeconds(Long.parseLong(arguments[1])));
        Client client = new Client(arguments[2].equals("report") ? options.reportingOverload() : options);
        var threads = Executors.newCachedThreadPool();
        new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> threads.execute(() -> {
            String[] words = line.split(" ");
            Consumer<Object> say = answer -> System.out.println(words[0] + " " + answer);
            try {
                obey(client, words, say);
            } catch (KeelhaulException.OutcomeUnknown doubt) {
                say.accept("unknown " + doubt.request().id());
            } catch (KeelhaulException.PartlyApplied partly) {
                say.accept("partly " + partly.code() + " " + partly.applied().size());
            } catch (KeelhaulException refusal) {
                String recovery = refusal.recovery().map(it -> " " + it.generation() + " " + it.keptThrough()).orElse("");
                say.accept("refused " + refusal.code() + recovery);
            } catch (InterruptedException impossible) {
                throw new AssertionError(impossible);
            }
        }));
        System.exit(0);
    }

    static Transaction transaction(int from, int to, String word) {
        return switch (word) {
            case "date" -> Transaction.newBuilder().setSetDate(SetDate.newBuilder().setDate("2030-01-02")).build();
            case "range" -> Transaction.newBuilder().setFillOrders(FillOrders.newBuilder().setAsset(1).setCount(1000)).build();
            case "cut" -> Request.transfer(from, to, 1, 1).toBuilder().setMemo("a\ud83d").build();
            default -> Request.transfer(from, to, 1, Long.parseLong(word));
        };
    }

    static <Q> boolean isRead(Client client, MethodDescriptor<Q, ?> method) {
        try {
            client.read(method, method.parseRequest(InputStream.nullInputStream()));
        } catch (IllegalArgumentException noRead) {
            return false;
        } catch (KeelhaulException.Refused refusal) {
            // The call was made, but its request is empty.
        }
        return true;
    }

    static String crowd(Client client, int[] numbers) throws InterruptedException {
        LongAdder paid = new LongAdder(), malformed = new LongAdder();
        var callers = IntStream.range(0, numbers[0]).mapToObj(amount -> new Thread(() -> {
            for (int round = 0; round < numbers[1]; round++) {
                try {
                    var reply = client.submit(Request.of(Request.transfer(numbers[2], numbers[3], 1, amount)));
                    paid.add(reply.getResults(0).getAmount() == amount ? 1 : 0);
                } catch (KeelhaulException failure) {
                    malformed.add(failure.code().equals("malformed") ? 1 : 0);
                }
            }
        })).toList();
        callers.forEach(Thread::start);
        for (Thread caller : callers) {
            caller.join();
        }
        return paid + " " + malformed;
    }

    static void obey(Client client, String[] words, Consumer<Object> say) throws KeelhaulException, InterruptedException {
        switch (words[1]) {
            case "balance" -> say.accept(client.balances(Integer.valueOf(words[2])).getAccounts(0).getBalancesOrDefault(1, 0));
            case "part" -> {
                int[] given = Arrays.stream(words).skip(2).mapToInt(Integer::parseInt).toArray();
                var query = QueryRequest.newBuilder().addAccounts(given[0]);
                IntStream.of(given[2]).filter(after -> after > 0).forEach(query::setAfterAsset);
                IntStream.of(given[3]).filter(limit -> limit > 0).forEach(query::setLimit);
                IntStream.of(given[4]).filter(only -> only > 0).forEach(query::addAssets);
                var reply = client.read(KeelhaulGrpc.getQueryMethod(), query.build());
                var amount = Amounts.balanceIn(query.build(), reply, given[0], given[1]);
                say.accept(amount.isPresent() ? amount.getAsLong() : "unread");
            }
            case "crowd" -> say.accept(crowd(client, Arrays.stream(words).skip(2).mapToInt(Integer::parseInt).toArray()));
            case "statement" -> {
                var pages = new ArrayList<Statement>();
                client.statement(StatementRequest.newBuilder().setAccount(Integer.parseInt(words[2])).build(), pages::add);
                int lines = pages.stream().mapToInt(Statement::getLinesCount).sum();
                say.accept(pages.size() + " " + lines + " " + pages.get(pages.size() - 1).getClosingOrThrow(1));
            }
            case "lines" -> {
                var seqs = new ArrayList<String>();
                var request = StatementRequest.newBuilder().setAccount(Integer.parseInt(words[2]));
                request.setOrder(words[3]).setLimit(Long.parseLong(words[4]));
                client.statement(request.build(), page -> page.getLinesList().forEach(line -> seqs.add("" + line.getSeq())));
                say.accept(String.join(" ", seqs));
            }
            case "why" -> {
                try {
                    obey(client, Arrays.copyOfRange(words, 1, words.length), say);
                } catch (KeelhaulException | IllegalArgumentException failure) {
                    say.accept(failure.getMessage().replaceAll("\\s+", " "));
                }
            }
            case "cents" -> say.accept(Amounts.minorUnits(new BigDecimal(words[2]), 2));
            case "book" -> say.accept(BookReader.read(client, Long.parseLong(words[2]), words[3]));
            case "unread" -> say.accept(KeelhaulGrpc.getServiceDescriptor().getMethods().stream()
                    .filter(it -> it.getType() == MethodDescriptor.MethodType.UNARY && !isRead(client, it))
                    .map(MethodDescriptor::getBareMethodName).collect(Collectors.joining(" ")));
            case "generation" -> say.accept(client.generation());
            case "renew" -> say.accept(client.renewKey(words[2]));
            case "note" -> say.accept(Noting.note(client, words[2], Integer.parseInt(words[3])));
            case "agree" -> say.accept(Agreeing.agree(client, Integer.parseInt(words[2]), Integer.parseInt(words[3])));
            case "feed" -> {
                try (var feed = client.feed(Long.parseLong(words[2]), words.length > 3 ? words[3] : null)) {
                    while (true) {
                        say.accept(feed.next().getSeq());
                    }
                }
            }
            default -> {
                int from = Integer.parseInt(words[3]), to = Integer.parseInt(words[4]);
                var txs = Arrays.stream(words).skip(5).map(it -> transaction(from, to, it)).toList();
                if (words[1].equals("try")) {
                    client.dryRun(txs).getResultsList().forEach(it -> say.accept(it.getStatus() + " " + it.getReason()));
                    return;
                }
                var request = words[2].equals("-") ? Request.of(txs) : new Request(UUID.fromString(words[2]), txs, false);
                var reply = words[1].equals("resend") ? client.resend(request) : client.submit(request);
                var seqs = reply.getResultsList().stream().map(result -> " " + result.getSeq());
                say.accept((reply.getReplayed() ? "replayed" : "ok") + seqs.collect(Collectors.joining()));
            }
        }
    }
}
