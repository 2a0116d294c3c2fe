package io.evenkeel.replication.member;

import io.evenkeel.replication.Horizon;
import io.evenkeel.replication.Timing;
import io.evenkeel.store.Entry;
import io.evenkeel.store.Listing;
import io.evenkeel.store.LiveEntry;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.Marks;
import io.evenkeel.store.Place;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the requests that wrote a group's listings reached their routers, at the latest. With it a
 * leader refuses a write that would replace the work of a later request. That write's client may
 * have given up and made the later one, while a cut or a proxy hides its close from the router.
 *
 * <p>Entries name their requests while they are in memory. Of any other version a member knows only
 * by when it was in the log, which is later. So whatever it does not know can only make it refuse
 * more.
 */
public final class Arrivals {

  /**
   * When a request reached its router.
   *
   * @param routerNanos on that router's clock
   * @param earliestNanos a bound on this server's clock, as is {@code latestNanos}
   */
  public record Time(long router, long routerNanos, long earliestNanos, long latestNanos) {
    /** That of a request of which nothing is known but that it had come by then. */
    private static Time by(long nanos) {
      return new Time(0, 0, nanos, nanos);
    }

    public Time shifted(long nanos) {
      return new Time(router, routerNanos, earliestNanos + nanos, latestNanos);
    }

    private boolean isWellAfter(Time other) {
      boolean sameClock = router != 0 && router == other.router;
      long gap = sameClock ? routerNanos - other.routerNanos : latestNanos - other.earliestNanos;
      return gap > Timing.SIMULTANEOUS;
    }

    /** Of two routers it names neither, since the bounds may not tell which came later. */
    public Time orLater(Time other) {
      if (router != 0 && router == other.router) {
        return other.routerNanos - routerNanos > 0 ? other : this;
      }
      return by(other.latestNanos - latestNanos > 0 ? other.latestNanos : latestNanos);
    }
  }

  private record Note(long loggedNanos, Time request) {
    static Note of(LiveEntry.Stamp request, long nowNanos) {
      long latest = nowNanos - request.ageNanos();
      return new Note(nowNanos, new Time(request.router(), request.routerNanos(), latest, latest));
    }

    static Note unknown(long loggedNanos) {
      return new Note(loggedNanos, Time.by(loggedNanos));
    }
  }

  private record Id(long indexId, long hash) {}

  private static final int MOST_NOTES = 10_000;
  private static final int MOST_SETTLED = 10_000;

  /** Versions whose requests are unknown share a note for this long. */
  private static final long GRAIN = 20 * Timing.MILLI;

  /** A note speaks of the versions from the previous one's place up to just before its own. */
  private final Map<Long, TreeMap<Place, Note>> byIndex = new HashMap<>();

  /** Oldest first. */
  private final LinkedHashMap<Id, Note> settled = new LinkedHashMap<>();

  private @Nullable Note unknownSettled;
  private @Nullable LogPoint seen;

  /** Notes that the log now ends at that point, with those marks. */
  void reached(LogPoint last, Marks marks, long nowNanos) {
    if (last.equals(seen)) {
      return;
    }
    seen = last;
    var note = Note.unknown(Math.ceilDiv(nowNanos, GRAIN) * GRAIN);
    for (Marks.Counter counter : marks.counters()) {
      add(counter.indexId(), new Place(last.epoch(), counter.nextSeqNo()), note);
    }
    if (byIndex.size() > marks.counters().size()) {
      byIndex.keySet().removeIf(id -> !marks.has(id));
    }
  }

  /** Notes an entry that follows the point last {@linkplain #reached reached}. */
  void appended(LiveEntry live, long nowNanos) {
    Entry entry = live.entry();
    LiveEntry.Origin origin = live.origin();
    if (origin == null) {
      if (entry.receipt() != null && entry.receipt().items().isEmpty()) {
        anySettled(nowNanos);
      }
      return;
    }
    long indexId = origin.indexId();
    var end = new Place(entry.point().epoch(), entry.marks().nextSeqNo(indexId));
    add(indexId, end, Note.of(origin.request(), nowNanos));
    Note note = Note.of(origin.settler(), nowNanos);
    for (long hash : origin.settled()) {
      var id = new Id(indexId, hash);
      Note earlier = settled.get(id);
      settled.putLast(
          id, earlier != null && earlier.request.isWellAfter(note.request) ? earlier : note);
      if (settled.size() > MOST_SETTLED) {
        anySettled(settled.pollFirstEntry().getValue().loggedNanos);
      }
    }
  }

  private void add(long indexId, Place end, Note note) {
    TreeMap<Place, Note> notes = byIndex.computeIfAbsent(indexId, _ -> new TreeMap<>());
    Map.Entry<Place, Note> last = notes.lastEntry();
    if (last == null || last.getKey().compareTo(end) < 0) {
      if (last != null && last.getValue().equals(note)) {
        notes.pollLastEntry();
      }
      notes.put(end, note);
    }
  }

  /** Notes that ids which are not known here may have been settled by that time. */
  void anySettled(long nanos) {
    if (unknownSettled == null || nanos - unknownSettled.loggedNanos > 0) {
      unknownSettled = Note.unknown(nanos);
    }
  }

  /** The latest request that wrote or settled that version, if it may have come well after this. */
  public Optional<Time> follower(Listing stored, Time request, long nowNanos) {
    TreeMap<Place, Note> notes = byIndex.get(stored.indexId());
    Map.Entry<Place, Note> found = notes == null ? null : notes.higherEntry(Place.of(stored));
    Note written = found == null ? Note.unknown(nowNanos) : found.getValue();
    return Stream.of(written, settled.get(new Id(stored.indexId(), stored.hash())), unknownSettled)
        .filter(Objects::nonNull)
        .map(Note::request)
        .filter(time -> time.isWellAfter(request))
        .reduce(Time::orLater);
  }

  /** Takes a request that came before the log {@linkplain #reached reached} its present end. */
  public Horizon horizon(long indexId, Time request) {
    var doubtful = new ArrayList<Horizon.Span>();
    Place from = Place.FIRST;
    for (Map.Entry<Place, Note> note : byIndex.getOrDefault(indexId, new TreeMap<>()).entrySet()) {
      if (note.getValue().request.isWellAfter(request)) {
        boolean adjoins = !doubtful.isEmpty() && doubtful.getLast().to().equals(from);
        doubtful.add(
            new Horizon.Span(adjoins ? doubtful.removeLast().from() : from, note.getKey()));
      }
      from = note.getKey();
    }
    return new Horizon(doubtful, from);
  }

  /** Whether a request that came well after this one is known to have settled that id. */
  public boolean isSettledAfter(Listing stored, Time request) {
    Note note = settled.get(new Id(stored.indexId(), stored.hash()));
    return note != null && note.request.isWellAfter(request);
  }

  /** Merges each index's old notes into one, and its oldest if there are too many. */
  public void forgetOld(long nowNanos) {
    long total = byIndex.values().stream().mapToLong(TreeMap::size).sum();
    for (TreeMap<Place, Note> notes : byIndex.values()) {
      long room = 2 + (long) notes.size() * MOST_NOTES / Math.max(total, MOST_NOTES);
      Map.Entry<Place, Note> newestOld = null;
      while (!notes.isEmpty()
          && (notes.size() > room
              || nowNanos - notes.firstEntry().getValue().loggedNanos > Timing.ARRIVAL_MEMORY)) {
        newestOld = notes.pollFirstEntry();
      }
      if (newestOld != null) {
        notes.put(newestOld.getKey(), Note.unknown(newestOld.getValue().loggedNanos));
      }
    }
  }
}
