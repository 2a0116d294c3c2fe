package io.evenkeel.index.base;

import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Writes the nested objects of a new base. They are seated on their own, so the objects in one town
 * lie together wherever their listings' other places are.
 */
final class ChildrenWriter {
  /** Some objects to write, and the index of the source that has their parents. */
  private record Source(Children children, LiveSegment live, int parentSource) {}

  private final Seating parents;
  private final Cancellation cancellation;

  /** For each source, the new slot of each of its live ones. */
  private final int[][] newSlots;

  private ChildrenWriter(Seating parents, Cancellation cancellation) {
    this.parents = parents;
    this.cancellation = cancellation;
    newSlots =
        parents.sources().stream()
            .map(source -> new int[source.segment().size()])
            .toArray(int[][]::new);
    for (int slot = 0; slot < parents.size(); slot++) {
      newSlots[parents.source(slot)][parents.sourceSlot(slot)] = slot;
    }
  }

  static List<Contents.Nested> write(
      Seating parents, Set<String> paths, FileWriter out, Cancellation cancellation)
      throws IOException {
    List<Contents.Nested> written = new ArrayList<>();
    for (String path : paths) {
      var writer = new ChildrenWriter(parents, cancellation);
      for (List<Source> part : writer.parts(path)) {
        written.add(writer.write(path, part, out));
      }
    }
    return written;
  }

  /** The live objects under a path, in parts that each fit one segment. */
  private List<List<Source>> parts(String path) {
    List<List<Source>> parts = new ArrayList<>();
    int room = 0;
    for (int source = 0; source < newSlots.length; source++) {
      LiveSegment holders = parents.sources().get(source);
      for (Children children : holders.segment().children().getOrDefault(path, List.of())) {
        LiveSegment live = children.live(holders);
        if (live.liveCount() > room) {
          parts.add(new ArrayList<>());
          room = Segment.MAX_SLOTS;
        }
        if (live.liveCount() > 0) {
          parts.getLast().add(new Source(children, live, source));
          room -= live.liveCount();
        }
      }
    }
    return parts;
  }

  private Contents.Nested write(String path, List<Source> sources, FileWriter out)
      throws IOException {
    var seating =
        new Seating(sources.stream().map(Source::live).toList(), parents.layout(), cancellation);
    int[] parentOf = new int[seating.size()];
    int[] starts = new int[parents.size() + 1];
    for (int slot = 0; slot < parentOf.length; slot++) {
      Source source = sources.get(seating.source(slot));
      parentOf[slot] =
          newSlots[source.parentSource()][source.children().parent(seating.sourceSlot(slot))];
      starts[parentOf[slot]]++;
      cancellation.check();
    }
    // A counting sort, which turns each parent's count into its end and then into its start.
    for (int parent = 1; parent < starts.length; parent++) {
      starts[parent] += starts[parent - 1];
    }
    int[] byParent = new int[parentOf.length];
    for (int slot = parentOf.length - 1; slot >= 0; slot--) {
      byParent[--starts[parentOf[slot]]] = slot;
    }
    return new Contents.Nested(
        path,
        Fold.write(seating, true, out, cancellation),
        out.section(MemorySegment.ofArray(parentOf)),
        out.section(MemorySegment.ofArray(byParent)),
        out.section(MemorySegment.ofArray(starts)));
  }
}
