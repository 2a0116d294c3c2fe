package io.evenkeel.placement.moves;

import io.evenkeel.placement.rule.WordChange;
import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.store.ListingId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The edits of one group that wait for room, and whose listings might move to it. Thread-safe. */
final class WaitingEdits {
  /** More than a batch would move. The others are noted at a later try. */
  private static final int MOST = 1_024;

  /** An edit of that version of a listing. */
  record Edit(ListingId id, long seqNo, WordChange change, Waiter waiter) {}

  private final Map<ListingId, Edit> byId = new LinkedHashMap<>();

  synchronized void add(Edit edit) {
    if (byId.size() < MOST || byId.containsKey(edit.id)) {
      byId.put(edit.id, edit);
    }
  }

  synchronized boolean hasAny(Stream<ListingId> ids) {
    return ids.anyMatch(byId::containsKey);
  }

  /** Forgets those that wait no more, and returns the others. */
  synchronized List<Edit> current() {
    byId.values().removeIf(edit -> edit.waiter.isOver());
    return List.copyOf(byId.values());
  }

  /** Has them tried again, since they wait for word from servers that they may have left. */
  void wake() {
    for (Waiter waiter : current().stream().map(Edit::waiter).distinct().toList()) {
      var _ = waiter.wake();
    }
  }
}
