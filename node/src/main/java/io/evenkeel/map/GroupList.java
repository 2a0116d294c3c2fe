package io.evenkeel.map;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A map's groups, with their generations kept apart. While listings move, most generations rise
 * with every version, and a node looks at a dozen groups of thousands. So a new version copies one
 * array of numbers, and a group gets a new record only when it is looked at. Immutable.
 */
final class GroupList extends AbstractList<Group> implements RandomAccess {
  /** Each group as of its last change other than a new generation. */
  private final SharedList<Group> shapes;

  private final long[] generations;

  /** Threads may race to fill a place, and fill it with equal records. */
  private final @Nullable Group[] made;

  private GroupList(SharedList<Group> shapes, long[] generations) {
    this.shapes = shapes;
    this.generations = generations;
    made = new Group[generations.length];
  }

  static GroupList copyOf(List<Group> groups) {
    return groups instanceof GroupList list
        ? list
        : new GroupList(
            SharedList.copyOf(groups), groups.stream().mapToLong(Group::generation).toArray());
  }

  /** This list with those groups replaced or added, and the generations of others raised by one. */
  GroupList with(List<Group> changed, BitSet advanced) {
    if (changed.isEmpty() && advanced.isEmpty()) {
      return this;
    }
    SharedList<Group> nextShapes = shapes.with(changed, Group::id);
    long[] next = Arrays.copyOf(generations, nextShapes.size());
    changed.forEach(group -> next[group.id()] = group.generation());
    advanced.stream().forEach(id -> next[id]++);
    return new GroupList(nextShapes, next);
  }

  List<Group> reshapedSince(GroupList earlier) {
    return shapes.changedFrom(earlier.shapes).stream().map(shape -> get(shape.id())).toList();
  }

  @Override
  public Group get(int id) {
    Group group = made[id];
    if (group == null) {
      Group shape = shapes.get(id);
      group = shape.generation() == generations[id] ? shape : shape.withGeneration(generations[id]);
      made[id] = group;
    }
    return group;
  }

  @Override
  public int size() {
    return generations.length;
  }
}
