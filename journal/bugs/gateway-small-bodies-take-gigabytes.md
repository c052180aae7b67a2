# A small body made a gateway hold gigabytes

**Found by** an independent test of the gateway, by a model.

**How it showed.** `POST /v1/submissions` with 1,000 requests of 8,000 `{}` each is 25 KB under gzip, and took 642 MiB. Six brokers took 3 GB, and a seventh's transfers waited up to 3.4 s.
A string of 33 MB in place of `legs` took 1,047 MiB.

**Cause.** Only a body's bytes were counted, and not what was made of them. Each malformed transaction kept its own strings, and all were checked and dropped on a serving thread.
The parser's error quoted a misplaced string whole, escaped.

**Fix.** A request keeps nothing after its first fault. A body of over 256 KiB reserves three times its size, and is parsed, checked, packed and dropped in its broker's turn on another thread.
A string of over 1 MiB is refused before parsing, and the parser's messages are cut short.
gRPC had the same mistakes: the lists of reads are now counted before they are built, no more than 256 KiB are decoded as one packed transaction, and large messages are decoded on another thread.
The six brokers now take 619 MiB, and the seventh waits 20 ms.

**Tests.** `worst_inputs.rs` of the API's tests, `the_lists_of_a_read_are_counted_before_they_are_built` and `a_packed_group_of_a_million_members_is_refused_before_it_is_built`.

**Cost.** One more pass over a large body. A request that is both malformed and too long now gets `malformed`. A session ends with `overloaded` if a large message waits 1.5 s behind its broker's other large work.

**A wrong guess.** Sessions were first left to decode on the spot, as a message has at most 8 MiB. Eleven such messages were then sent to each call of gRPC, and only a session's made another broker wait: for 100 ms.
