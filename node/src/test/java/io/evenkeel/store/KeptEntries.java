package io.evenkeel.store;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;

/** A real {@link EntryHistory} on a simulated disk, without any group's log. */
public final class KeptEntries {
  static final long NOW_MILLIS = 1_800_000_000_000L;

  private final SimWorld world = new SimWorld(1);
  final MemoryDisk disk = new MemoryDisk();
  private SimNode node;
  private RecordStore store;
  private EntryHistory history;

  public KeptEntries() {
    start();
  }

  private void start() {
    node = world.boot(new Address("server", 1));
    store = new RecordStore(disk.mount(node), "cluster");
    history = new EntryHistory(store);
    history.start(node, () -> NOW_MILLIS);
  }

  void restartAfter(Duration outage) {
    node.crash(true);
    pass(outage);
    start();
  }

  void pass(Duration time) {
    world.runFor(time);
  }

  boolean hasRows() {
    try (var rows =
        store.disk().cursor(Disk.Table.LOG, Keys.history(0), Keys.history(Long.MAX_VALUE))) {
      return rows.next() != null;
    }
  }

  public EntryHistory history() {
    return history;
  }

  /** Keeps an entry of the first group, which has never split. */
  public void add(GroupState before, Entry entry) {
    var steps = history.keep(0, 0, before.applied(), before.marks(), entry);
    store.disk().write(steps.apply(RecordStore.ENTRY.encode(entry)), () -> {});
    pass(Duration.ofMillis(10));
  }
}
