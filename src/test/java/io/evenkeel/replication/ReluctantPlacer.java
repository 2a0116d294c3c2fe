package io.evenkeel.replication;

/** Places by hash. Every third attempt at a write whose id starts with "reluctant" has to wait. */
final class ReluctantPlacer implements Placer {
  private int attempts;

  @Override
  public int place(int group, long idHash, int[] candidates, long[] words) {
    return BY_HASH.place(group, idHash, candidates, words);
  }

  @Override
  public int admit(Write write) {
    boolean waits = write.op().id().startsWith("reluctant") && attempts++ % 3 == 0;
    return waits ? WAIT : Placer.super.admit(write);
  }
}
