# The HTTP header limit applies per segment

- **Found by:** an independent tester.
- **How it showed:** a header of 1 MB in 100 segments got 200.
- **Cause:** Beast checks only the input of one call.
- **Fix:** the server sums the consumed bytes, and offers the parser only the rest of the limit.
- **Tests:** `HttpServer.LimitsTheSumOfAllHeaderSegments`, `tests/reproductions/http_header_limit_not_cumulative.py`.
