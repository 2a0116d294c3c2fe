# A server does not start when the temporary folder is mounted noexec

Status: fixed
Kind: crash or hang

**Found by** a reader of the code, and shown on a cluster in a mount namespace.

**How it showed.** The server exited at once with an `UnsatisfiedLinkError` that named the file. Nothing was lost.

**Cause.** RocksDB's library was unpacked into the temporary folder, and loaded from there. Netty's were too, so nodes ran without epoll.

**Fix.** If a file in the temporary folder may not run, both are unpacked in the node's own folder. If that is `noexec` too, the server exits and names the option that chooses another.

**Test.** `NoExecTest`, which failed before. It also checks that the store opens, so it cannot pass for want of a mount.

**Cost.** 17 MB in the node's folder while it starts, and only then.
