package io.evenkeel.index;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.map.Ranges;
import io.evenkeel.store.Cut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Some shares of one snapshot, as of one map, at any cut. Thread-safe. */
final class WantedShares {
  /** A copy that answers for a wanted group, and those of its edits that can be left out. */
  record Source(View.Progress progress, Undo.Log log) {}

  /**
   * The shares without some edits.
   *
   * @param skipped for each source, how many of its log's edits are not after the cut
   * @param floors for each source, a position up to which it must show edits whatever the cut
   */
  @SuppressWarnings("ArrayRecordComponent") // Never changed, nor compared as a record.
  private record Undone(
      int[] skipped, long[] floors, List<ShownSegment> segments, List<View.Progress> progress) {}

  private final List<ShownSegment> segments;
  private final List<Integer> refused;
  private final List<Source> sources;
  private final List<View.Progress> progress;
  private final boolean acrossSplit;
  private final Ranges ranges;
  private final Selection selection;
  private final Undo undo;

  /** Cuts move on, so only the last is likely to come again. */
  private volatile @Nullable Undone last;

  WantedShares(
      List<ShownSegment> segments,
      List<Integer> refused,
      List<Source> sources,
      Ranges ranges,
      Selection selection,
      Undo undo) {
    this.segments = segments;
    this.refused = refused;
    this.sources = sources;
    this.ranges = ranges;
    this.selection = selection;
    this.undo = undo;
    progress = sources.stream().map(Source::progress).toList();
    acrossSplit = progress.stream().anyMatch(each -> each.copy() != each.group());
  }

  View.Scope at(Cut cut) {
    long[] shown = ask(cut);
    int[] skipped = null;
    for (int i = 0; i < shown.length; i++) {
      Source source = sources.get(i);
      shown[i] = Math.max(source.log.floor(), Math.min(shown[i], source.progress.position()));
      int count = source.log.countTo(shown[i]);
      if (count < source.log.edits().size()) {
        skipped = skipped == null ? skippingAll() : skipped;
        skipped[i] = count;
      }
    }
    if (skipped == null) {
      return new View.Scope(segments, refused, progress, shown);
    }
    Undone undone = last;
    if (undone == null || !Arrays.equals(undone.skipped, skipped)) {
      undone = undoAfter(skipped);
      last = undone;
    }
    for (int i = 0; i < shown.length; i++) {
      shown[i] = Math.max(shown[i], undone.floors[i]);
    }
    return new View.Scope(undone.segments, refused, undone.progress, shown);
  }

  /** A copy that is a split behind is the source of two groups, and is asked about once. */
  private long[] ask(Cut cut) {
    long[] cuts = new long[progress.size()];
    for (int i = 0; i < cuts.length; i++) {
      int copy = progress.get(i).copy();
      int first = acrossSplit ? 0 : i;
      while (progress.get(first).copy() != copy) {
        first++;
      }
      cuts[i] = first < i ? cuts[first] : cut.of(copy);
    }
    return cuts;
  }

  private int[] skippingAll() {
    int[] skipped = new int[sources.size()];
    Arrays.setAll(skipped, i -> sources.get(i).log.edits().size());
    return skipped;
  }

  private Undone undoAfter(int[] skipped) {
    long[] floors = new long[skipped.length];
    List<View.Progress> reached = new ArrayList<>(progress);
    var slots = new ChangedSlots();
    for (int i = 0; i < skipped.length; i++) {
      View.Progress whole = progress.get(i);
      Undo.Log log = sources.get(i).log;
      List<Undo.Edit> all = log.edits();
      if (log.moved()) {
        floors[i] = lastMovedAway(whole.group(), all.subList(skipped[i], all.size()));
      }
      int first = Math.max(skipped[i], log.countTo(floors[i]));
      View.Hidden hidden = undo(whole.group(), all.subList(first, all.size()), slots);
      if (hidden != null) {
        reached.set(i, new View.Progress(whole.group(), whole.copy(), whole.position(), hidden));
      }
    }
    return new Undone(skipped, floors, slots.segments(), reached);
  }

  /**
   * The position of the last edit whose listing the map has in another share than the replaced
   * version, or 0. That version would be found in the old share while another server shows the new.
   */
  private long lastMovedAway(int group, List<Undo.Edit> edits) {
    Selection.Owners wanted = requireNonNull(selection.groups().get(group));
    for (Undo.Edit edit : edits.reversed()) {
      Undo.Version replaced = edit.replaced();
      if (replaced != null
          && replaced.owner().at(wanted.generation()) != edit.owner().at(wanted.generation())
          && ranges.groupOf(edit.hash()) == group) {
        return edit.position();
      }
    }
    return 0;
  }

  /** Returns the first that is of a wanted share, if any is. */
  private View.@Nullable Hidden undo(int group, List<Undo.Edit> edits, ChangedSlots slots) {
    Selection.Owners wanted = requireNonNull(selection.groups().get(group));
    View.Hidden first = null;
    for (Undo.Edit edit : edits) {
      if (edit.earlier() < edits.getFirst().position()
          && wanted.servers().contains(edit.owner().at(wanted.generation()))
          && ranges.groupOf(edit.hash()) == group) {
        first = first == null ? new View.Hidden(edit.position(), edit.seqNo()) : first;
        if (edit.current() instanceof Undo.Place(Object lineage, int slot)) {
          slots.of(lineage).remove(slot);
        }
        if (edit.replaced() instanceof Undo.Version(Undo.Place(Object lineage, int slot), _)) {
          slots.of(lineage).add(slot >>> 6, 1L << slot);
        }
      }
    }
    return first;
  }

  /** The shown slots, of which it copies only the sets that are to change. */
  private final class ChangedSlots {
    private final Map<Object, ShownSegment> copies = new LinkedHashMap<>();

    Slots of(Object lineage) {
      ShownSegment copy = copies.get(lineage);
      if (copy == null) {
        copy = copy(lineage);
        copies.put(lineage, copy);
      }
      return copy.slots();
    }

    private ShownSegment copy(Object lineage) {
      for (ShownSegment shown : segments) {
        if (shown.segment().lineage().equals(lineage)) {
          var slots = new Slots(shown.segment().size());
          slots.set(shown.slots());
          return shown.with(slots);
        }
      }
      Segment segment = requireNonNull(undo.segments().get(lineage));
      return ShownSegment.searchable(
          segment, new Slots(segment.size()), segment.sight(selection).owners());
    }

    List<ShownSegment> segments() {
      if (copies.isEmpty()) {
        return segments;
      }
      List<ShownSegment> all = new ArrayList<>(segments.size() + 1);
      for (ShownSegment shown : segments) {
        ShownSegment copy = copies.remove(shown.segment().lineage());
        all.add(copy == null ? shown : copy);
      }
      all.addAll(copies.values());
      all.removeIf(shown -> shown.slots().isEmpty());
      return all;
    }
  }
}
