package keelhaul;

import java.math.BigDecimal;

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
}
