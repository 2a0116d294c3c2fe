# An upload to a bucket that stopped reading hung for good

Status: fixed
Kind: other promise

**Found by** a review of what the code assumes of its libraries. A server has one thread for each repository's snapshots and one for its log, so either stopped until a restart.

**Cause.** The SDK applies `socketTimeout` only to reads. A write that is larger than the kernel's buffers blocks with no limit.

**Failed attempt.** `apiCallAttemptTimeout` alone ends it over HTTP. Over HTTPS the test still hung after 60 s, since closing a TLS socket waits for the blocked write.

**Fix.** Each try has 15 s, and a second for each 64 KiB. It runs on a virtual thread, whose socket the SDK's interrupt closes.

**A second fault.** The test then failed once in CI, and in 3 of 6 tries once the bucket's buffer was small. If not even TLS's closing message can be sent, the JDK's interrupt closes the socket again and again, until the stack overflows.
TLS is now laid over a plain socket, which closes without writing. That passed 18 of 18. The SDK's own connections cannot be told so, and ours take a proxy only from Java's system properties.

**Test.** `StalledUploadTest`, over both.

**Cost.** An upload that is slower than 64 KiB a second fails.
