import java.util.concurrent.atomic.LongAdder;
import keelhaul.Client;
import keelhaul.KeelhaulException.Refused;
import keelhaul.Moments;
import keelhaul.v1.AccountsRequest;
import keelhaul.v1.AssetsRequest;
import keelhaul.v1.HoldersRequest;
import keelhaul.v1.KeelhaulGrpc;
import keelhaul.v1.PositionsRequest;

/** The driver's command {@code book}. */
class BookReader {
    static String read(Client client, long at, String symbol) throws Refused {
        var named = client.read(KeelhaulGrpc.getListAssetsMethod(), AssetsRequest.newBuilder().setSymbol(symbol).build());
        var moments = new Moments(client);
        LongAdder accounts = new LongAdder(), all = new LongAdder(), held = new LongAdder();
        moments.accounts(AccountsRequest.newBuilder().setAt(at).build(), page -> accounts.add(page.getAccountsCount()));
        moments.positions(PositionsRequest.newBuilder().setAt(at).build(),
                page -> page.getPositionsList().forEach(position -> all.add(position.getAmount())));
        moments.holders(HoldersRequest.newBuilder().setAt(at).setAsset(named.getAssets(0).getAsset()).build(),
                page -> page.getPositionsList().forEach(position -> held.add(position.getAmount())));
        return accounts + " " + all + " " + held;
    }
}
