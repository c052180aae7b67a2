# The guide's nginx lost streams with a slash

**Found by** an independent test of the clients, by a model.

**How it showed.** The stream `desk/7` was `not_found`.

**Cause.** `proxy_pass` with a path decodes `%2F`.

**Fix.** The guide's lines pass the path on as it was sent.

**Test.** `the_guides_nginx_finds_a_stream_whose_name_has_a_slash` runs the guide's own lines.

**Cost.** An operator must copy them again.

**What failed, and what is left.** The gateway cannot undo the decoding, since `desk/7` is also number 7 of the stream `desk`.
