package io.evenkeel.replication;

import io.evenkeel.store.Listing;

/**
 * Places by hash. An id that starts with "reluctant" waits at every third attempt or is passed
 * over, and one that starts with "held" at all. One that starts with "fickle" takes another server
 * whenever it may. Of those that start with "rationed", every second try at a part admits one.
 */
final class ReluctantPlacer implements Placer {
  private int attempts;
  private int rationedTries;
  private Waiter lastTry;
  private boolean metFickle;

  @Override
  public boolean choosesAnew() {
    return metFickle;
  }

  @Override
  public int admit(Write write) {
    String id = write.step().op().id();
    Listing before = write.step().before();
    metFickle |= id.startsWith("fickle");
    if (id.startsWith("fickle") && before != null && write.step().kept() == null) {
      return Math.floorMod(before.owner().server() + 1L, write.candidates().length);
    }
    if (id.startsWith("rationed")) {
      boolean admitted = !write.waiter().equals(lastTry) && rationedTries++ % 2 == 1;
      lastTry = write.waiter();
      return admitted ? BY_HASH.admit(write) : PASS_OVER;
    }
    boolean waits = id.startsWith("held") || (id.startsWith("reluctant") && attempts++ % 3 == 0);
    if (waits && !id.startsWith("held")) {
      var _ = write.waiter().wake();
    }
    return waits ? (attempts % 2 == 0 ? PASS_OVER : WAIT) : BY_HASH.admit(write);
  }
}
