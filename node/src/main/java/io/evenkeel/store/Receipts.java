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

  private static final int FORGOTTEN_AT_ONCE = 8000;

  private final RecordStore store;
  private final int slot;
  private final Clock clock;
  private final Map<RequestId, Receipt> logged = new HashMap<>();
  private final ArrayDeque<Kept> stored = new ArrayDeque<>();

  /**
   * For each router with a stored receipt, a number that none of them is above. A router numbers
   * its requests in order, so only a repeated or overtaken one costs a read.
   */
  private final Map<Long, Kept> highest = new HashMap<>();

  Receipts(RecordStore store, int slot, Clock clock) {
    this.store = store;
    this.slot = slot;
    this.clock = clock;
  }

  void load() {
    try (var cursor = store.cursor(Keys.of(slot, Keys.RECEIPT), Keys.of(slot, Keys.RECEIPT + 1))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        var request = new RequestId(Keys.number(row.key(), 0), Keys.number(row.key(), 1));
        keep(request);
      }
    }
  }

  private void keep(RequestId request) {
    var kept = new Kept(request, clock.nowNanos());
    stored.add(kept);
    Kept bound = highest.put(request.router(), kept);
    if (bound != null && bound.request.number() > request.number()) {
      highest.put(request.router(), new Kept(bound.request, kept.sinceNanos));
    }
  }

  @Nullable Receipt find(RequestId request) {
    Receipt receipt = logged.get(request);
    Kept bound = highest.get(request.router());
    return receipt != null || bound == null || request.number() > bound.request.number()
        ? receipt
        : store.read(Keys.receipt(slot, request), RecordStore.RECEIPT);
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
        keep(receipt.request());
      }
    }
  }

  /** Lets some grow a quarter older than that, so that one write forgets many. */
  void forgetOlderThan(long ageNanos) {
    if (stored.isEmpty()
        || clock.nowNanos() - stored.getFirst().sinceNanos <= ageNanos + ageNanos / 4) {
      return;
    }
    highest.values().removeIf(bound -> clock.nowNanos() - bound.sinceNanos > ageNanos);
    var steps = new ArrayList<Disk.Step>();
    while (!stored.isEmpty()
        && clock.nowNanos() - stored.getFirst().sinceNanos > ageNanos
        && steps.size() < FORGOTTEN_AT_ONCE) {
      steps.add(RecordStore.delete(Keys.receipt(slot, stored.removeFirst().request)));
    }
    store.disk().write(steps, () -> {});
  }
}
