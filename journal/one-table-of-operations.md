# One table of operations

**The problem.** `capture` was named in 17 files of the product. Postcard is positional, so the one field `per` had needed a whole variant, `DeclarePer`, and `coupon_hundredths` had needed `ListBond`.
Every match on the plain variant then had to remember its twin. Level 4 adds a field to both of those operations, which would have made three variants of each.

The bytes of levels 1 to 3 are hashed in every batch, and cannot change. `Transaction` is 48 bytes, and resolvers queue them by the hundred thousand. None of these options was timed.

| option | |
|---|---|
| A third variant each, ending in tagged fields | The least work, and the twins become triplets. |
| A wrapper variant, of an operation and its tagged fields | One variant for all. But every match with a wildcard would miss what is wrapped, and it can be nested without end. |
| A box of later fields in `Transaction` | 56 bytes for every transfer. |
| A derived enum for the wire, converted to one for memory | No hand-written serde. But every transaction is copied once more at each decoding, and a new field still needs a variant on the wire. |
| **One variant in memory, and a bit in the first byte that says that tagged fields follow** | Any operation can gain a field by one entry in its row. It needs a visitor of our own, of about 100 lines. |

[The table](../crates/core/clearing/src/operations/mod.rs) now gives the enum, both directions of JSON and of the encoding, the name, the level and the profile. The two old twins are two cases in [the encoding](../crates/core/clearing/src/operations/encoding.rs), and nothing else knows of them.
A `declare` with `per` and `extra` did not fit in 40 bytes with `per` as an optional amount. It is a `NonZeroU64`, which the contract demands anyway.

**That the bytes stayed.** The visitor tells the golden schemas the old names of variants and fields. So when they were written anew, their only differences were added lines. The codec's pinned hashes and the documented roots did not change.
The schemas cannot see tagged fields, so [a test](../crates/core/clearing/tests/encoding.rs) pins those byte by byte.

**What went.** The lists of operations in the excerpts, the gateway's prices, the legs and the footprints became columns of the profile. The checks of form and the execution keep their own matches, without a wildcard, so the compiler still finds both.

**What it gave up.** The excerpts' match made each new operation say what its parties may see. Now an operation is shown whole unless its row says that it has members or a range. It must say that in any case to be priced or to name its accounts.
