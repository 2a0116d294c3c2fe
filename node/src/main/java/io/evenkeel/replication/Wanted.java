package io.evenkeel.replication;

/** An id to read, and the term and sequence number of the version, or -1 for the newest. */
public record Wanted(String id, long term, long seqNo) {
  public static Wanted newest(String id) {
    return new Wanted(id, -1, -1);
  }

  public boolean namesAVersion() {
    return seqNo >= 0;
  }
}
