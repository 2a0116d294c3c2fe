# A server does not start when the temporary folder is mounted noexec

Status: open
Kind: crash or hang

**Found by** a reader of the code, and shown on a cluster in a mount namespace.

**How it shows.** The server exits at once with an `UnsatisfiedLinkError` that names the file. Nothing is lost.

**Cause.** RocksDB's library is unpacked into the temporary folder, and loaded from there. Netty's are too.

**Fix left to try.** Unpack them in the node's own folder. That may be `noexec` or full as well, so the build could unpack them beside the jars instead.

**Test.** `NoExecTest`.
