import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.*;

/** Makes a transfer with a generated client, reads it back, and reads an answer of a later release. */
public class MakeTransfer {
    public static void main(String[] arguments) throws Exception {
        ApiClient client = new ApiClient().setBasePath(arguments[0]);
        client.setBearerToken(arguments[1]);
        DefaultApi api = new DefaultApi(client);

        Transfer transfer = new Transfer().op(Transfer.OpEnum.TRANSFER).from(10L).to(11L).asset(1L).amount("5");
        UUID id = UUID.fromString(arguments[2]);
        SubmitRequest request = new SubmitRequest().id(id).legs(true).txs(List.of(new Transaction(transfer)));
        TransactionResult result = api.submit(request, null).getResults().get(0);
        check(result.getStatus().equals("ok") && result.getLegs().get(0).getTo() == 11L, result);

        LogEntry entry = api.requestEntries(id).getEntries().get(0);
        check(entry.getSeq().equals(result.getSeq()) && entry.getTx().getAmount().equals("5"), entry);
        List<LogEntry> log = api.log(1L, 1000L, null).getEntries();
        check(log.get(0).getTx().getOp().equals("open_accounts"), log.get(0));
        QueryReply held = api.query(new QueryRequest().accounts(List.of(11L)).minSeq(result.getSeq()));
        Statement statement = api.statement(11L, null, Long.valueOf(held.getSeq()), null, null, null, null, null, null);
        check(statement.getClosing().equals(held.getAccounts().get(0).getBalances()), statement);
        check(!api.status().getNodes().isEmpty(), "no nodes");

        LogReply heard = api.feed(1L, null, null);
        while (heard.getEntries().stream().noneMatch(entry::equals)) {
            check(Long.parseLong(heard.getNext()) <= Long.parseLong(entry.getSeq()), heard);
            heard = api.feed(Long.valueOf(heard.getNext()), null, null);
        }

        List<LogEntry> later = LogReply.fromJson(Files.readString(Path.of("later-release.json"))).getEntries();
        check(later.get(0).getTx().getAmount().equals("5") && later.get(1).getTx().getOp().equals("lend"), later);
        // The client's idle connections would keep the program alive for a minute.
        System.exit(0);
    }

    static void check(boolean holds, Object evidence) {
        if (!holds) throw new AssertionError(evidence);
    }
}
