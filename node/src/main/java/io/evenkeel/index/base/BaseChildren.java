package io.evenkeel.index.base;

import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Segment;
import java.util.function.IntConsumer;

/** Some nested objects of a base. {@link Contents.Nested} describes its sections. */
final class BaseChildren extends Children {
  private final long parents;
  private final long byParent;
  private final long starts;

  BaseChildren(Segment objects, Contents.Nested part, long file) {
    super(objects);
    parents = file + part.parents();
    byParent = file + part.byParent();
    starts = file + part.starts();
  }

  @Override
  public int parent(int child) {
    return Memory.i32(parents + 4L * child);
  }

  @Override
  public void forEachOf(int parent, IntConsumer action) {
    int end = Memory.i32(starts + 4L * parent + 4);
    for (int at = Memory.i32(starts + 4L * parent); at < end; at++) {
      action.accept(Memory.i32(byParent + 4L * at));
    }
  }
}
