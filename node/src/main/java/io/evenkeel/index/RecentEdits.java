package io.evenkeel.index;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.runtime.HeapShare;
import io.evenkeel.store.Change;
import io.evenkeel.store.Cut;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Notes what each edit has replaced, for as long as a search may want to leave the edit out. A
 * replaced version stays readable in its dead slot, so a note only has to hold that segment.
 * Confined to the indexer's thread.
 */
final class RecentEdits implements AutoCloseable {
  /** Every snapshot and view takes time for each note. Beyond this, the oldest are dropped. */
  static final int MOST_NOTES = 4096;

  /** The same for the replaced versions' sizes. The store must still have those that are hits. */
  private static final long MOST_BYTES = HeapShare.REPLACED_VERSIONS.mostBytes() / 4;

  /** A group without a leader settles nothing, and must not keep what folds have replaced. */
  static final Duration LONGEST_SPENT = Duration.ofSeconds(5);

  /** As in {@link Undo.Edit}, with the size of the replaced version. */
  private record Note(
      long position,
      long seqNo,
      long earlier,
      Trail trail,
      Undo.@Nullable Version replaced,
      long bytes) {}

  /** What has become of an id that has notes. */
  private static final class Trail {
    final String id;
    final long hash;
    long lastNoted;
    Owner owner;
    boolean live;

    /** Where it was last found. */
    Undo.@Nullable Place place;

    Trail(Listing listing) {
      id = listing.id();
      hash = listing.hash();
      owner = listing.owner();
    }
  }

  /** Invariant: each indexed edit of the group after the floor has a note. */
  private static final class Notes {
    final ArrayDeque<Note> inOrder = new ArrayDeque<>();
    final Map<String, Trail> trails = new HashMap<>();
    long floor;

    /** The last position that gave an id with notes another owner. */
    long lastMove;
  }

  /** The latest form of a segment that some notes name. */
  private static final class Hold {
    Segment segment;
    int notes;

    /** Whether the last snapshot held it for the notes alone. */
    boolean offShelf;

    @Nullable Long dropAtNanos;

    Hold(Segment segment) {
      this.segment = segment;
      segment.retain();
    }
  }

  private final Map<Integer, Notes> groups = new HashMap<>();
  private final Map<Object, Hold> holds = new LinkedHashMap<>();
  private final Postings.Buffer buffer = new Postings.Buffer();
  private Cut settled = Cut.NONE;
  private int count;
  private long bytes;
  private boolean freed;

  void keepAfter(Cut cut) {
    settled = cut;
  }

  /** Begins a group anew. None of its edits up to that position can be left out. */
  void restart(int group, long position) {
    Notes notes = groups.computeIfAbsent(group, _ -> new Notes());
    forgetTo(notes, Long.MAX_VALUE);
    notes.floor = position;
  }

  /** Hears of each change to a group that has been begun, with what it took from the index. */
  void applied(int group, long position, Change change, LocalIndex.Taken taken) {
    Notes notes = requireNonNull(groups.get(group));
    Listing before = change.before();
    Listing after = change.after();
    if (before != null && after != null && !change.isMove() && position > notes.floor) {
      if (position > settled.of(group) && (before.deleted() || taken.segment() != null)) {
        note(notes, position, before, after.seqNo(), taken);
      } else {
        forgetTo(notes, position);
        notes.floor = position;
      }
    }
    Trail trail = notes.trails.isEmpty() ? null : notes.trails.get(change.latest().id());
    if (trail != null) {
      notes.lastMove = trail.owner.equals(change.latest().owner()) ? notes.lastMove : position;
      trail.owner = change.latest().owner();
      trail.live = after != null && !after.deleted();
      trail.place = null;
    }
  }

  private void note(
      Notes notes, long position, Listing before, long seqNo, LocalIndex.Taken taken) {
    Segment segment = taken.segment();
    Undo.Version replaced = null;
    if (segment != null) {
      hold(segment);
      replaced = new Undo.Version(new Undo.Place(segment, taken.slot()), before.owner());
    }
    Trail trail = notes.trails.computeIfAbsent(before.id(), _ -> new Trail(before));
    notes.inOrder.add(new Note(position, seqNo, trail.lastNoted, trail, replaced, before.bytes()));
    trail.lastNoted = position;
    count++;
    bytes += before.bytes();
    while ((count > MOST_NOTES || bytes > MOST_BYTES) && !notes.inOrder.isEmpty()) {
      forgetTo(notes, notes.inOrder.getFirst().position);
    }
  }

  private void hold(Segment segment) {
    Hold hold = holds.computeIfAbsent(segment.lineage(), _ -> new Hold(segment));
    hold.notes++;
    if (segment.size() > hold.segment.size()) {
      segment.retain();
      hold.segment.release();
      hold.segment = segment;
    }
  }

  /** Forgets the edits that no search will leave out, or that cost too much to keep. */
  void forgetSome(long nowNanos) {
    forgetTo(settled);
    for (Hold hold : holds.values()) {
      if (hold.offShelf && hold.dropAtNanos == null) {
        hold.dropAtNanos = nowNanos + LONGEST_SPENT.toNanos();
      } else if (hold.dropAtNanos != null && nowNanos - hold.dropAtNanos >= 0) {
        forgetTo(Cut.NONE);
        return;
      }
    }
  }

  private void forgetTo(Cut cut) {
    groups.forEach(
        (group, notes) -> {
          if (!notes.inOrder.isEmpty()) {
            forgetTo(notes, cut.of(group));
          }
        });
  }

  private void forgetTo(Notes notes, long position) {
    while (!notes.inOrder.isEmpty() && notes.inOrder.getFirst().position <= position) {
      Note note = notes.inOrder.removeFirst();
      count--;
      bytes -= note.bytes;
      notes.floor = note.position;
      if (note.trail.lastNoted == note.position) {
        notes.trails.remove(note.trail.id);
      }
      if (note.replaced != null) {
        letGo(note.replaced.place().lineage());
      }
    }
  }

  private void letGo(Object lineage) {
    Hold hold = requireNonNull(holds.get(lineage));
    if (--hold.notes == 0) {
      holds.remove(lineage);
      hold.segment.release();
      freed |= hold.offShelf;
    }
  }

  /** Whether it keeps a segment in memory that the index has done with. */
  boolean holdsSpentSegment() {
    return holds.values().stream().anyMatch(hold -> hold.offShelf);
  }

  /** Whether it has let go of such a segment since the last call. The last snapshot has not. */
  boolean takeFreed() {
    boolean was = freed;
    freed = false;
    return was;
  }

  /** For a snapshot of those segments, which have every change that it has heard of. */
  Undo undo(List<LiveSegment> segments) {
    Map<Object, LiveSegment> shelved = new LinkedHashMap<>();
    if (count > 0) {
      // A version that has just been written is in a delta, so those are searched first.
      segments.stream()
          .sorted(Comparator.comparing(live -> !live.segment().isGrowing()))
          .forEach(live -> shelved.put(live.segment().lineage(), live));
    }
    Map<Object, Segment> named = HashMap.newHashMap(holds.size());
    holds.forEach(
        (lineage, hold) -> {
          LiveSegment live = shelved.get(lineage);
          hold.offShelf = live == null;
          named.put(lineage, live == null ? hold.segment : live.segment());
        });
    Map<Integer, Undo.Log> logs = HashMap.newHashMap(groups.size());
    groups.forEach((group, notes) -> logs.put(group, logOf(notes, shelved)));
    return new Undo(logs, named);
  }

  private Undo.Log logOf(Notes notes, Map<Object, LiveSegment> shelved) {
    List<Undo.Edit> edits = new ArrayList<>(notes.inOrder.size());
    for (Note note : notes.inOrder) {
      Trail trail = note.trail;
      if (trail.live && !isLive(trail.place, shelved)) {
        trail.place = find(trail, shelved);
      }
      edits.add(
          new Undo.Edit(
              note.position,
              note.seqNo,
              note.earlier,
              trail.hash,
              note.replaced,
              trail.place,
              trail.owner));
    }
    return new Undo.Log(notes.floor, edits, notes.lastMove > notes.floor);
  }

  private static boolean isLive(Undo.@Nullable Place place, Map<Object, LiveSegment> shelved) {
    LiveSegment live = place == null ? null : shelved.get(place.lineage());
    return place != null && live != null && live.isLive(place.slot());
  }

  /** This is done once for each version, and again if a fold takes it elsewhere. */
  private Undo.@Nullable Place find(Trail trail, Map<Object, LiveSegment> shelved) {
    var id = new BytesRef(trail.id);
    var slots = new IntArrayList(1);
    for (LiveSegment live : shelved.values()) {
      live.forEachOf(id, trail.hash, buffer, slots::add);
      if (!slots.isEmpty()) {
        return new Undo.Place(live.segment(), slots.get(0));
      }
    }
    return null;
  }

  @Override
  public void close() {
    forgetTo(Cut.NONE);
  }
}
