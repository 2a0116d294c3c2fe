# A frozen router applied a pipelined write after its client had closed

Status: fixed
Kind: lost data

**Found by** a tester of the core under faults. A tester of clients showed the same with a paused server.

**How it showed.** A client pipelined 500 writes to a frozen router, gave up, and deleted them through another. The first came back, in 6 of 6 freezes.

**Cause.** The router stops reading at 64 requests, so the close stayed in the client's kernel, behind the rest.

**Fix.** While a connection is not being read, a write on it is given up if it follows a stall or is 0.5 s old. The connection is then closed.
The first version left that to the reset which the reply draws, but the next write could start before that came. Keeping it in doubt would have stopped the pipeline for good.

**Test.** `HttpServerTest.aWriteIsGivenUpIfItsClientsCloseCouldHideBehindAFullPipeline`.

**Cost.** In a pipeline of over 64 requests, a write that takes over 0.5 s ends the connection, and so does one in the 5 s after a stall of the router.
