package keelhaul;

import java.util.function.Consumer;
import keelhaul.KeelhaulException.Refused;
import keelhaul.v1.AccountItemsRequest;
import keelhaul.v1.InstructionRecord;
import keelhaul.v1.InstructionRequest;
import keelhaul.v1.InstructionsRequest;
import keelhaul.v1.KeelhaulGrpc;
import keelhaul.v1.OrderRecord;
import keelhaul.v1.ReservationRecord;

/** Reads what is agreed and not yet settled, through all its pages. Get one from {@link Client#openItems}. */
public final class OpenItems {
    private final Client client;

    OpenItems(Client client) {
        this.client = client;
    }

    /** One of this broker's instructions. It is {@code not_found} once it is settled or cancelled. */
    public InstructionRecord instruction(int seller, int buyer, long ref) throws Refused {
        var request = InstructionRequest.newBuilder().setSeller(seller).setBuyer(buyer).setRef(ref);
        return client.read(KeelhaulGrpc.getGetInstructionMethod(), request.build());
    }

    /** All this broker's open instructions. */
    public void instructions(Consumer<InstructionRecord> each) throws Refused {
        instructions(InstructionsRequest.newBuilder(), each);
    }

    /** Those that are {@code matched}, {@code unmatched} or {@code ready}, or that wait for this, such as {@code cash}. */
    public void instructions(String state, Consumer<InstructionRecord> each) throws Refused {
        instructions(InstructionsRequest.newBuilder().setState(state), each);
    }

    private void instructions(InstructionsRequest.Builder request, Consumer<InstructionRecord> each) throws Refused {
        do {
            var page = client.read(KeelhaulGrpc.getListInstructionsMethod(), request.build());
            page.getInstructionsList().forEach(each);
            request.setAfter(page.getNext());
        } while (!request.getAfter().isEmpty());
    }

    /** An account's reservations. Of another broker's account, they are those for this broker's accounts. */
    public void reservations(int account, Consumer<ReservationRecord> each) throws Refused {
        var request = AccountItemsRequest.newBuilder().setAccount(account);
        do {
            var page = client.read(KeelhaulGrpc.getListReservationsMethod(), request.build());
            page.getReservationsList().forEach(each);
            request.setAfter(page.getNext());
        } while (!request.getAfter().isEmpty());
    }

    /** An account's orders. */
    public void orders(int account, Consumer<OrderRecord> each) throws Refused {
        var request = AccountItemsRequest.newBuilder().setAccount(account);
        do {
            var page = client.read(KeelhaulGrpc.getListOrdersMethod(), request.build());
            page.getOrdersList().forEach(each);
            request.setAfter(page.getNext());
        } while (!request.getAfter().isEmpty());
    }
}
