import java.util.List;
import org.openapitools.client.ApiClient;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.*;

/** Makes a transfer with a generated client, and reads it back. */
public class MakeTransfer {
    public static void main(String[] arguments) throws Exception {
        ApiClient client = new ApiClient().setBasePath(arguments[0]);
        client.setBearerToken(arguments[1]);
        DefaultApi api = new DefaultApi(client);

        Transfer transfer = new Transfer().op(Transfer.OpEnum.TRANSFER).from(10L).to(11L).asset(1L).amount("5");
        SubmitRequest request = new SubmitRequest().stream("java").first(1L).legs(true);
        TransactionResult result = api.submit(request.txs(List.of(new Transaction(transfer)))).getResults().get(0);
        check(result.getStatus().equals("ok") && result.getLegs().get(0).getTo() == 11L, result);

        LogEntry entry = api.streamEntry("java", 1L);
        check(entry.getSeq().equals(result.getSeq()) && entry.getTx().getTransfer().getAmount().equals("5"), entry);
        List<LogEntry> log = api.log(1L, 1000L).getEntries();
        check(log.get(0).getTx().getActualInstance() instanceof OpenAccounts, log.get(0));
        QueryReply held = api.query(new QueryRequest().accounts(List.of(11L)).minSeq(result.getSeq()));
        Statement statement = api.statement(11L, null, Long.valueOf(held.getSeq()), null, null);
        check(statement.getClosing().equals(held.getAccounts().get(0).getBalances()), statement);
        check(!api.status().getNodes().isEmpty(), "no nodes");
        // The client's idle connections would keep the program alive for a minute.
        System.exit(0);
    }

    static void check(boolean holds, Object evidence) {
        if (!holds) throw new AssertionError(evidence);
    }
}
