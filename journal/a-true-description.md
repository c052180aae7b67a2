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

**Python.** The client for asyncio and the blocking one share all their logic, which is written as coroutines: on blocking sockets those never suspend, and so run without an
event loop. Its first test of cancellation failed, because before Python 3.12 `asyncio.wait_for` can swallow a cancellation that comes just as its step ends. The client
has its own timeout for that reason.
