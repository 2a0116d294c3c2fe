# A router dropped its requests on SIGTERM

Status: fixed
Kind: other

A trial of ed300521 under 90 requests a second had 18 reset by one SIGTERM, 5 of them writes. The router closed its sockets at once, and had no
health check that a load balancer could use without a password.

`Departure` is now [the timetable of a stop](../../docs/operations.md#stopping-without-losing-requests). The tests are `DepartureTest` and `StoppingRouterIT`.

- Closing the listener first is simpler, but fails the liveness check, and gives a balancer no time.
- A fixed wait for the balancer would slow every `down`. So the notice ends after half a second without a request.
- Cancelling a long write by query would answer 200 to a client that cancelled nothing. Its permit ends instead, and it answers `partially_applied_exception`.

With eight clients that searched and wrote until they were refused a connection, none of 664 requests was reset, and the router stopped listening after 5.1 s.
With a throttled update of 2,108 listings beside them, none of 3,632 was, and the update answered after 18 s with its count of 20.
