import java.util.ArrayList;
import keelhaul.Client;
import keelhaul.KeelhaulException;
import keelhaul.Request;
import keelhaul.Transactions;
import keelhaul.v1.Instruct;
import keelhaul.v1.Order;
import keelhaul.v1.Reserve;
import keelhaul.v1.Transaction;

/** The driver's command {@code agree}. */
class Agreeing {
    static String agree(Client client, int account, int count) throws KeelhaulException {
        var txs = new ArrayList<Transaction>();
        txs.add(Transactions.of(Order.newBuilder().setAccount(account).setAsset(1).setUnits(7)));
        for (int ref = 0; ref < count; ref++) {
            var delivery = Instruct.newBuilder().setSeller(account).setBuyer(0).setRef(ref);
            txs.add(Transactions.of(delivery.setAsset(1).setQuantity(2).setSettleDate("2027-07-02")));
            txs.add(Transactions.of(Reserve.newBuilder().setAccount(account).setRef(ref).setTo(0).setAsset(1).setAmount(3)));
        }
        client.submit(Request.of(txs));
        var items = client.openItems();
        long[] sums = new long[3];
        items.instructions("unmatched", it -> sums[0] += it.getSeller() == account ? it.getQuantity() : 0);
        items.reservations(account, it -> sums[1] += it.getAmount());
        items.orders(account, it -> sums[2] += it.getUnits());
        long reserved = client.balances(account).getAccounts(0).getReserved().getAmountsOrThrow(1);
        return sums[0] + " " + sums[1] + " " + sums[2] + " " + reserved + " " + items.instruction(account, 0, 0).getWaitingFor();
    }
}
