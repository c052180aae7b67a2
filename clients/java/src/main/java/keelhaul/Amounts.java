package keelhaul;

import java.math.BigDecimal;
import java.util.OptionalLong;
import keelhaul.v1.QueryReply;
import keelhaul.v1.QueryRequest;

/** Between Java's type for money and the venue's amounts, which count an asset's smallest unit. */
public final class Amounts {
    private Amounts() {}

    /**
     * 12.50 with 2 decimals is 1250. The way back is {@link BigDecimal#valueOf(long, int)}.
     *
     * @throws IllegalArgumentException where {@link BigDecimal#longValue} would cut digits off or wrap around
     */
    public static long minorUnits(BigDecimal amount, int decimals) {
        if (amount.signum() < 0) {
            throw new IllegalArgumentException(amount + " is negative");
        }
        try {
            return amount.scaleByPowerOfTen(decimals).longValueExact();
        } catch (ArithmeticException cause) {
            throw new IllegalArgumentException(amount + " is too large, or has more than " + decimals + " decimals", cause);
        }
    }

    /**
     * One balance from the reply to a query, or none if that query did not read it. The reply's maps leave out a balance
     * of 0, but also those that the query's assets, after_asset or limit excluded.
     */
    public static OptionalLong balanceIn(QueryRequest query, QueryReply reply, int account, int asset) {
        boolean isAsked = (query.getAssetsCount() == 0 || query.getAssetsList().contains(asset))
                && (!query.hasAfterAsset() || Integer.compareUnsigned(asset, query.getAfterAsset()) > 0);
        return reply.getAccountsList().stream()
                .filter(held -> isAsked && held.getAccount() == account)
                .filter(held -> !held.hasNext() || Integer.compareUnsigned(asset, held.getNext()) <= 0)
                .mapToLong(held -> held.getBalancesOrDefault(asset, 0))
                .findFirst();
    }
}
