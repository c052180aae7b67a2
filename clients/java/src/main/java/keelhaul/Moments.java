package keelhaul;

import io.grpc.MethodDescriptor;
import java.util.function.Consumer;
import java.util.function.Function;
import keelhaul.KeelhaulException.Refused;
import keelhaul.v1.AccountsReply;
import keelhaul.v1.AccountsRequest;
import keelhaul.v1.HoldersRequest;
import keelhaul.v1.KeelhaulGrpc;
import keelhaul.v1.PositionsReply;
import keelhaul.v1.PositionsRequest;

/**
 * Reads the book as of one moment, which is a request's {@code at} or {@code date}, or else now. All pages of a list are
 * of that moment, and one may be empty though more follow.
 */
public record Moments(Client client) {
    /** Gives the pages of every balance of the accounts that this broker carried then. */
    public void positions(PositionsRequest request, Consumer<PositionsReply> pages) throws Refused {
        each(KeelhaulGrpc.getListPositionsMethod(), request, pages,
                page -> page.hasNext() ? request.toBuilder().setAfter(page.getNext()).build() : null);
    }

    /** The same for one asset. The venue and the asset's agent get every broker's holders. */
    public void holders(HoldersRequest request, Consumer<PositionsReply> pages) throws Refused {
        each(KeelhaulGrpc.getListHoldersMethod(), request, pages,
                page -> page.hasNext() ? request.toBuilder().setAfter(page.getNext()).build() : null);
    }

    /** Gives the pages of the accounts that this broker carried then. */
    public void accounts(AccountsRequest request, Consumer<AccountsReply> pages) throws Refused {
        each(KeelhaulGrpc.getListAccountsMethod(), request, pages,
                page -> page.hasNext() ? request.toBuilder().setAfter(page.getNext()).build() : null);
    }

    private <Q, A> void each(MethodDescriptor<Q, A> method, Q first, Consumer<A> pages, Function<A, Q> next) throws Refused {
        for (Q request = first; request != null; ) {
            A page = client.read(method, request);
            pages.accept(page);
            request = next.apply(page);
        }
    }
}
