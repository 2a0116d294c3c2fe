package io.evenkeel.tools.bench.oracle;

import io.evenkeel.tools.corpus.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** When each write was sent and acknowledged. Writes must be entered in the order of revision. */
public final class WriteTimes {
  public static final long VISIBLE_WITHIN_NANOS = Duration.ofSeconds(2).toNanos();

  /** Stands in for the revision of a listing that is deleted or not yet added. */
  static final long ABSENT = -1;

  private static final long LONG_AGO = Long.MIN_VALUE;
  private static final long NOT_YET = Long.MAX_VALUE;

  private final long loaded;
  private final Map<Long, Entry> newest = new ConcurrentHashMap<>();
  private final LongAccumulator limit;

  /** One write to a listing, linked to the one before it. */
  public static final class Entry {
    private final Write write;
    private final long sentNanos;
    private final @Nullable Entry previous;
    private volatile long acknowledgedNanos = NOT_YET;

    private Entry(Write write, long sentNanos, @Nullable Entry previous) {
      this.write = write;
      this.sentNanos = sentNanos;
      this.previous = previous;
    }

    public void acknowledged(long nanos) {
      acknowledgedNanos = nanos;
    }

    private boolean settledFor(TimedReply answer) {
      return acknowledgedNanos <= answer.sentNanos() - VISIBLE_WITHIN_NANOS;
    }
  }

  /** Starts with listings 0 to {@code loaded - 1} present, at revision 0. */
  public WriteTimes(long loaded) {
    this.loaded = loaded;
    limit = new LongAccumulator(Math::max, loaded);
  }

  public Entry sent(Write write, long nanos) {
    return enter(new Entry(write, nanos, newest.get(write.number())));
  }

  /** Enters a write of an earlier run. */
  public void settled(Write write) {
    enter(new Entry(write, LONG_AGO, null)).acknowledged(LONG_AGO);
  }

  /** Whether no later write to the same listing has been sent. */
  public boolean isNewest(Write write) {
    Entry entry = newest.get(write.number());
    return entry != null && entry.write.equals(write);
  }

  /** One more than the highest listing number so far. */
  long limit() {
    return limit.get();
  }

  boolean untouched(long number) {
    return number < loaded && !newest.containsKey(number);
  }

  /** The number of the last settled write to a listing, be it a delete, or 0 if there is none. */
  long settledRevision(long number, TimedReply answer) {
    Entry entry = newest.get(number);
    while (entry != null && !entry.settledFor(answer)) {
      entry = entry.previous;
    }
    return entry == null ? 0 : entry.write.revision();
  }

  /** The revisions of a listing that a search may have seen. */
  List<Long> visibleRevisions(long number, TimedReply answer) {
    var revisions = new ArrayList<Long>(2);
    for (Entry entry = newest.get(number); entry != null; entry = entry.previous) {
      if (entry.sentNanos <= answer.receivedNanos()) {
        revisions.add(entry.write.kind() == Write.Kind.DELETE ? ABSENT : entry.write.revision());
      }
      if (entry.settledFor(answer)) {
        return revisions;
      }
    }
    revisions.add(number < loaded ? 0 : ABSENT);
    return revisions;
  }

  private Entry enter(Entry entry) {
    newest.put(entry.write.number(), entry);
    limit.accumulate(entry.write.number() + 1);
    return entry;
  }
}
