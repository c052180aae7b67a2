# A description of the API that is true

**The problem.** Validators rejected `/openapi.json`, a Java client that was generated from it knew only one operation, and amounts were described as numbers but sent as strings.

The description is derived from the same messages that gRPC carries, so it cannot miss a field. But a protobuf `oneof` came out as a union of intersections inside an
intersection with null, which generators cannot read, and the messages' types know nothing of ranges.

**The options** were to write the description by hand, or to correct the derived one. By hand, the next new field would be forgotten. So
[one pass](../crates/server/api-server/src/http/description.rs) corrects it: one closed object for each operation, told apart by `op`, with each field's range.

**One form for each integer.** The API takes any integer as a number or as a string. To say so would make every id and amount a union, which a Java generator turns into a
wrapper class. The description gives the form that answers use instead: ids as numbers, and amounts as strings. So two of Schemathesis's checks are off: that whatever
the description forbids is refused, and that whatever it allows is taken. No schema could pass the second, since none can say that a transfer's two accounts must differ.

**What Schemathesis found,** in 2,162 cases: `GET /v1/streams/desk/x` answered with the next number of the stream `desk/x`, where the description promised an entry. A name may
hold slashes, and the first design told a name from a number by whether the last part was all digits. Now a slash in a name must be escaped, as generated clients do anyway.

**Answers that a later release may add to.** A description that is silent on other fields allows them, but the generators for Java and Go read silence as a ban, and their clients threw on
the first new field. So every answer now says `additionalProperties: true`. That was not enough for an entry's transaction: a generated union throws on a new `op`, and has no way to say
"or anything else". An entry therefore describes its transaction as one object with every operation's fields, while requests keep the closed union, which is what helps a writer.

**The feed.** Generated code reads a body to its end, so a feed of server-sent events delivered nothing, for ever. We could have answered `/v1/feed` in JSON to a caller that accepts JSON, but many HTTP
libraries send that header by default, and their listeners would have broken. So batches have a path of their own, `/v1/feed/next`, and it has the name `feed` in generated code.
