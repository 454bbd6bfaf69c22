# One HTTP request aborts the gateway

- **Found by:** an independent tester.
- **How it showed:** a chunked request without a token, with a trailer field of 70,000 bytes, ended the process and its
  NBD connections. An `Authorization` trailer also authenticated.
- **Cause:** Beast's `header_limit` does not cover trailers, and it throws for a field of 64 KiB. It adds the trailer to
  the header.
- **Fix:** the parser never sees more than 32 KiB at once, and needing more yields 431. The token is taken when the
  header is complete.
- **Tests:** `HttpServer.RefusesOversizedTrailer`, `HttpServer.IgnoresAuthorizationInTrailer`, `http_fuzzer`,
  `tests/reproductions/http_trailer_aborts_gateway.py`.
