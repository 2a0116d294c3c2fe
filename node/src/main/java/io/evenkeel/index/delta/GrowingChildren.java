package io.evenkeel.index.delta;

import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.schema.AnalysedListing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;

/** The nested objects of a delta under one path, in deltas of their own. */
final class GrowingChildren {

  private final List<Children> full = new ArrayList<>();
  private final Commons commons;
  private Delta open;
  private int[] parents = {};

  GrowingChildren(Commons commons) {
    this.commons = commons;
    open = new Delta(commons);
  }

  /** Takes the objects of a slot that is above all earlier ones. */
  void add(int parent, Delta.Label label, List<AnalysedListing> children) {
    for (AnalysedListing child : children) {
      if (open.size() == Delta.MAX_SLOTS) {
        full.add(new View(open.view(), parents));
        open = new Delta(commons);
        parents = new int[0];
      }
      parents = ArrayUtil.grow(parents, open.size() + 1);
      parents[open.size()] = parent;
      open.add(label, child);
      commons.takeHeap(2 * Integer.BYTES);
    }
  }

  List<Children> view() {
    List<Children> all = new ArrayList<>(full);
    all.add(new View(open.view(), parents));
    return all;
  }

  private static final class View extends Children {
    private final int[] parents;

    View(Segment segment, int[] parents) {
      super(segment);
      this.parents = parents;
    }

    @Override
    public int parent(int child) {
      return parents[child];
    }

    /** The objects are in order of parent, so a parent's lie on both sides of any one of them. */
    @Override
    public void forEachOf(int parent, IntConsumer action) {
      int size = segment().size();
      int child = Arrays.binarySearch(parents, 0, size, parent);
      while (child > 0 && parents[child - 1] == parent) {
        child--;
      }
      for (; child >= 0 && child < size && parents[child] == parent; child++) {
        action.accept(child);
      }
    }
  }
}
