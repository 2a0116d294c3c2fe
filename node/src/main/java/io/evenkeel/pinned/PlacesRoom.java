package io.evenkeel.pinned;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.runtime.Platform;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The {@link Places} of one server's searches, within a share of its heap. Thread-safe. */
final class PlacesRoom {
  /** Places hold for one search of a view, as one edition of the index reads its listings. */
  record Key(long view, boolean sealed, long search, int edition) {}

  private static final class Entry {
    final Places places = new Places(Platform.random().nextLong());

    // Guarded by the room.
    long countedBytes;
    long usedNanos;
  }

  private final Clock clock;
  private final long mostBytes;
  private final Map<Key, Entry> entries = new LinkedHashMap<>();
  private long bytes;

  PlacesRoom(Clock clock, long mostBytes) {
    this.clock = clock;
    this.mostBytes = mostBytes;
  }

  /** Lends a search its places. Throws a 400 or a 429 if they have no room to grow. */
  void use(Key key, Plan page, Consumer<Places> search) {
    Entry entry = enter(key);
    synchronized (entry) {
      try {
        entry.places.moveTo(page, clock.nowNanos());
        search.accept(entry.places);
      } finally {
        count(key, entry, entry.places.bytes());
      }
    }
  }

  private synchronized Entry enter(Key key) {
    long now = clock.nowNanos();
    Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
    entry.usedNanos = now;
    if (bytes > mostBytes) {
      drop(each -> now - each.getValue().usedNanos > ViewTiming.IDLE_PLACES.toNanos());
    }
    if (bytes <= mostBytes || entry.countedBytes <= mostBytes / entries.size()) {
      return entry;
    }
    // It has more than its part, so its going lets the others finish.
    drop(each -> each.getKey().equals(key));
    String limit =
        "a server notes the order of scrolls' edited listings in at most %d MiB"
            .formatted(mostBytes >> 20);
    throw entry.countedBytes > mostBytes
        ? new ApiException(
            400, "search_too_costly_exception", limit + ", and this one has had too many edits")
        : ApiException.overloaded(limit + "; try again");
  }

  private synchronized void count(Key key, Entry entry, long now) {
    if (entry.equals(entries.get(key))) {
      add(now - entry.countedBytes);
      entry.countedBytes = now;
      entry.usedNanos = clock.nowNanos();
    }
  }

  synchronized void forget(long view) {
    drop(each -> each.getKey().view == view);
  }

  private void drop(Predicate<Map.Entry<Key, Entry>> test) {
    for (var all = entries.entrySet().iterator(); all.hasNext(); ) {
      var each = all.next();
      if (test.test(each)) {
        add(-each.getValue().countedBytes);
        all.remove();
      }
    }
  }

  private void add(long more) {
    bytes += more;
    HeapShare.PINNED_PLACES.add(more);
  }
}
