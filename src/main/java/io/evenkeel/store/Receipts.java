package io.evenkeel.store;

import io.evenkeel.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's receipts, logged or applied, and forgets each some time after it was applied
 * here. Opening the group starts that time again, so it can only be too long.
 */
final class Receipts {
  private record Kept(RequestId request, long sinceNanos) {}

  private static final int FORGOTTEN_AT_ONCE = 2000;

  private final RecordStore store;
  private final int group;
  private final Clock clock;
  private final Map<RequestId, Receipt> logged = new HashMap<>();
  private final ArrayDeque<Kept> stored = new ArrayDeque<>();

  Receipts(RecordStore store, int group, Clock clock) {
    this.store = store;
    this.group = group;
    this.clock = clock;
  }

  void load() {
    try (var cursor = store.cursor(Keys.of(group, Keys.RECEIPT), Keys.group(group + 1))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        var request = new RequestId(Keys.number(row.key(), 0), Keys.number(row.key(), 1));
        stored.add(new Kept(request, clock.nowNanos()));
      }
    }
  }

  @Nullable Receipt find(RequestId request) {
    Receipt receipt = logged.get(request);
    return receipt != null
        ? receipt
        : store.read(Keys.receipt(group, request), RecordStore.RECEIPT);
  }

  void logged(Entry entry) {
    Receipt receipt = entry.receipt();
    if (receipt != null) {
      logged.put(receipt.request(), receipt);
    }
  }

  /** Notes that an entry was applied, or else truncated. */
  void unlogged(Entry entry, boolean applied) {
    Receipt receipt = entry.receipt();
    if (receipt != null) {
      logged.remove(receipt.request());
      if (applied) {
        stored.add(new Kept(receipt.request(), clock.nowNanos()));
      }
    }
  }

  void forgetOlderThan(long ageNanos) {
    var steps = new ArrayList<Disk.Step>();
    while (!stored.isEmpty()
        && clock.nowNanos() - stored.getFirst().sinceNanos > ageNanos
        && steps.size() < FORGOTTEN_AT_ONCE) {
      steps.add(RecordStore.delete(Keys.receipt(group, stored.removeFirst().request)));
    }
    if (!steps.isEmpty()) {
      store.disk().write(steps, () -> {});
    }
  }
}
