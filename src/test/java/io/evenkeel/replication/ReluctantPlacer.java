package io.evenkeel.replication;

/**
 * Places by hash. An id that starts with "reluctant" waits at every third attempt or is passed
 * over, and one that starts with "held" at all.
 */
final class ReluctantPlacer implements Placer {
  private int attempts;

  @Override
  public int admit(Write write) {
    String id = write.step().op().id();
    boolean waits = id.startsWith("held") || (id.startsWith("reluctant") && attempts++ % 3 == 0);
    return waits ? (attempts % 2 == 0 ? PASS_OVER : WAIT) : BY_HASH.admit(write);
  }
}
