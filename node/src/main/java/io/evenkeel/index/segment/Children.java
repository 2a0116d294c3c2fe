package io.evenkeel.index.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Some of the nested objects that a segment's slots have under one path. They are a segment of
 * their own, in an order of their own, so every clause, sort and facet reads them as it reads
 * listings. Each has its listing's id and role.
 *
 * <p>An object is live while its <em>parent</em>, the slot that holds it, is.
 */
public abstract class Children {
  /** Following a parent to its objects costs as much as looking up the parents of this many. */
  private static final int DESCENT_COST = 6;

  private final Segment segment;
  private final Slots all;

  protected Children(Segment segment) {
    this(segment, Slots.range(0, segment.size()));
  }

  private Children(Segment segment, Slots all) {
    this.segment = segment;
    this.all = all;
  }

  /** The objects at the end of several paths, each within the one before, as the segment's own. */
  public static List<Children> under(Segment segment, List<String> paths) {
    List<Children> first = segment.children().getOrDefault(paths.getFirst(), List.of());
    if (paths.size() == 1) {
      return first;
    }
    List<Children> last = new ArrayList<>();
    for (Children outer : first) {
      under(outer.segment, paths.subList(1, paths.size()))
          .forEach(inner -> last.add(new Indirect(outer, inner)));
    }
    return last;
  }

  /** The segments, and all the objects within their live slots at any depth. */
  public static List<LiveSegment> withAllWithin(List<LiveSegment> segments) {
    List<LiveSegment> all = new ArrayList<>(segments);
    for (int i = 0; i < all.size(); i++) {
      LiveSegment parents = all.get(i);
      for (List<Children> ofPath : parents.segment().children().values()) {
        ofPath.forEach(children -> all.add(children.live(parents)));
      }
    }
    return all;
  }

  public final Segment segment() {
    return segment;
  }

  /** Every object, in a set that must not be changed. */
  public final Slots all() {
    return all;
  }

  public abstract int parent(int child);

  /** Passes on each object of one parent. */
  public abstract void forEachOf(int parent, IntConsumer action);

  /** The objects whose parents are live. */
  public final LiveSegment live(LiveSegment parents) {
    return LiveSegment.of(segment).without(child -> !parents.isLive(parent(child)));
  }

  /** Whether so many parents are few enough to be followed to their objects one by one. */
  public final boolean isQuickToFollow(int parents) {
    return parents < segment.size() / DESCENT_COST;
  }

  /** Sets {@code out} to the objects of some parents, which are that many. */
  public final void select(Slots parents, int count, Slots out, Batch batch) {
    if (!isQuickToFollow(count)) {
      scan(parents, out);
      return;
    }
    out.clear();
    IntConsumer add = child -> out.add(child >>> 6, 1L << child);
    for (long runs = parents.runs; runs != 0; ) {
      runs = batch.fill(parents, runs);
      for (int i = 0; i < batch.count; i++) {
        forEachOf(batch.slots[i], add);
      }
    }
  }

  /** The same by looking up the parent of every object. */
  private void scan(Slots parents, Slots out) {
    long used = 0;
    for (long runs = all.runs; runs != 0; runs &= runs - 1) {
      int run = Slots.lowest(runs);
      out.copyRun(all, run, -1);
      for (long words = all.summaries[run]; words != 0; words &= words - 1) {
        int word = (run << 6) + Slots.lowest(words);
        long kept = 0;
        for (long rest = all.words[word]; rest != 0; rest &= rest - 1) {
          int child = (word << 6) + Slots.lowest(rest);
          kept |= (long) parents.has(parent(child)) << child;
        }
        out.words[word] = kept;
      }
      used |= out.summarise(run);
    }
    out.runs = used;
  }

  /**
   * Adds the parents of some objects to a set. It is {@link Slots#add} for each, with the summaries
   * left until last.
   */
  public final void addParents(Slots children, Slots parents, Batch batch) {
    long[] words = parents.words;
    long opened = parents.runs;
    for (long runs = children.runs; runs != 0; ) {
      runs = batch.fill(children, runs);
      int[] slots = batch.slots;
      long wanted = 0;
      for (int i = 0; i < batch.count; i++) {
        slots[i] = parent(slots[i]);
        wanted |= 1L << (slots[i] >>> Slots.RUN_SHIFT);
      }
      for (long fresh = wanted & ~opened; fresh != 0; fresh &= fresh - 1) {
        Arrays.fill(words, Slots.lowest(fresh) << 6, (Slots.lowest(fresh) + 1) << 6, 0);
      }
      opened |= wanted;
      for (int i = 0; i < batch.count; i++) {
        words[slots[i] >>> 6] |= 1L << slots[i];
      }
    }
    for (; opened != 0; opened &= opened - 1) {
      parents.runs |= parents.summarise(Slots.lowest(opened));
    }
  }

  /** The objects within other objects, with the parents of those for their own. */
  private static final class Indirect extends Children {
    private final Children outer;
    private final Children inner;

    Indirect(Children outer, Children inner) {
      super(inner.segment(), inner.all());
      this.outer = outer;
      this.inner = inner;
    }

    @Override
    public int parent(int child) {
      return outer.parent(inner.parent(child));
    }

    @Override
    public void forEachOf(int parent, IntConsumer action) {
      outer.forEachOf(parent, between -> inner.forEachOf(between, action));
    }
  }
}
