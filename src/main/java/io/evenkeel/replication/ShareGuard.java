package io.evenkeel.replication;

/** Says whether this server's index may answer for a group. Cheap and thread-safe. */
@FunctionalInterface
public interface ShareGuard {
  /**
   * Whether this server holds the group's lease, its index has every write acknowledged 2 seconds
   * ago, and the listings still tell who owned them at that map version. Ask before opening the
   * index, which covers the age of what is opened, and again after searching it, which covers a
   * pause in between. The answer stands only if both were true.
   */
  boolean canAnswer(int group, long indexId, long mapVersion);
}
