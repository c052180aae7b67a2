import java.util.ArrayList;
import keelhaul.Client;
import keelhaul.KeelhaulException;
import keelhaul.Request;
import keelhaul.v1.Transaction;
import keelhaul.v1.Transfer;

/** The driver's command {@code note}. */
class Noting {
    static String note(Client client, String reference, int count) throws KeelhaulException {
        var txs = new ArrayList<Transaction>();
        var transfer = Transfer.newBuilder().setFrom(7).setTo(8).setAsset(1).setAmount(1);
        for (int place = 0; place < count; place++) {
            txs.add(Transaction.newBuilder().setTransfer(transfer).setReference(reference).setMemo("" + place).build());
        }
        client.submit(Request.of(txs));
        var memos = new ArrayList<String>();
        client.findReference(reference, entry -> memos.add(entry.getTransaction().getMemo()));
        return String.join(" ", memos);
    }
}
