package io.evenkeel.replication;

import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Places by hash. An id that starts with "reluctant" waits at every third attempt or is passed
 * over, and one that starts with "held" at all. One that starts with "fickle" takes another server
 * whenever it may. Of those that start with "rationed", every second try at a part admits one.
 * Those that start with "queued" wait for turns, which a test gives, and "roomless" ones are always
 * passed over. An edit of a "claiming" one takes 4 ms to get room, and that is for one version.
 */
final class ReluctantPlacer implements Placer {
  /** How often a part has been found to lack its turn. */
  int turnsLacked;

  CompletableFuture<Void> readmission = CompletableFuture.completedFuture(null);

  private final Queue<Waiter> queue = new PriorityQueue<>(Comparator.comparing(Waiter::rank));

  /** By part, the version that its claim was granted for. */
  private final Map<Object, Long> granted = new HashMap<>();

  private final Loop loop;
  private int turns;
  private int attempts;
  private int rationedTries;
  private Waiter lastTry;
  private boolean metFickle;

  ReluctantPlacer(Loop loop) {
    this.loop = loop;
  }

  @Override
  public CompletableFuture<Void> readmit(BooleanSupplier following) {
    return readmission;
  }

  void giveTurn() {
    queue.removeIf(Waiter::isOver);
    turns = 1;
    if (!queue.isEmpty()) {
      var _ = queue.remove().wake();
    }
  }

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
    if (id.startsWith("queued") && turns-- <= 0) {
      turnsLacked++;
      queue.add(write.waiter());
      return NO_TURN;
    }
    if (id.startsWith("claiming") && before != null) {
      return claim(write, before.seqNo());
    }
    if (id.startsWith("roomless")) {
      return PASS_OVER;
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

  private int claim(Write write, long replaced) {
    Waiter waiter = write.waiter();
    if (Objects.equals(granted.remove(waiter.part()), replaced)) {
      return BY_HASH.admit(write);
    }
    loop.schedule(
        Duration.ofMillis(4),
        () -> {
          granted.put(waiter.part(), replaced);
          var _ = waiter.wake();
        });
    return WAIT;
  }
}
