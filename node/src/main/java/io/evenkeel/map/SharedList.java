package io.evenkeel.map;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.ToIntFunction;

/**
 * An immutable list whose versions share the chunks that they have in common. A node keeps many
 * versions of a large map, and each differs from the last in a few entries.
 */
final class SharedList<E> extends AbstractList<E> implements RandomAccess {
  private static final int CHUNK = 64;

  private final Object[][] chunks;
  private final int size;

  private SharedList(Object[][] chunks, int size) {
    this.chunks = chunks;
    this.size = size;
  }

  static <E> SharedList<E> copyOf(List<E> list) {
    if (list instanceof SharedList<E> shared) {
      return shared;
    }
    Object[] all = list.toArray();
    var chunks = new Object[Math.ceilDiv(all.length, CHUNK)][];
    Arrays.setAll(chunks, i -> Arrays.copyOfRange(all, i * CHUNK, (i + 1) * CHUNK));
    return new SharedList<>(chunks, all.length);
  }

  /** This list with each element put at its position, in turn. The position after the last adds. */
  SharedList<E> with(List<E> elements, ToIntFunction<E> position) {
    if (elements.isEmpty()) {
      return this;
    }
    Object[][] next = Arrays.copyOf(chunks, Math.ceilDiv(size + elements.size(), CHUNK));
    var copied = new boolean[next.length];
    int nextSize = size;
    for (E element : elements) {
      int index = Objects.checkIndex(position.applyAsInt(element), nextSize + 1);
      int chunk = index / CHUNK;
      if (!copied[chunk]) {
        next[chunk] = chunk < chunks.length ? chunks[chunk].clone() : new Object[CHUNK];
        copied[chunk] = true;
      }
      next[chunk][index % CHUNK] = element;
      nextSize = Math.max(nextSize, index + 1);
    }
    return new SharedList<>(Arrays.copyOf(next, Math.ceilDiv(nextSize, CHUNK)), nextSize);
  }

  /** The elements that the other list lacks or has another value for, in order. */
  @SuppressWarnings("ReferenceEquality") // A shared chunk needs no comparing.
  List<E> changedFrom(SharedList<E> other) {
    var changed = new ArrayList<E>();
    for (int chunk = 0; chunk < chunks.length; chunk++) {
      if (chunk < other.chunks.length && chunks[chunk] == other.chunks[chunk]) {
        continue;
      }
      for (int i = chunk * CHUNK; i < Math.min(size, (chunk + 1) * CHUNK); i++) {
        if (i >= other.size || !Objects.equals(get(i), other.get(i))) {
          changed.add(get(i));
        }
      }
    }
    return changed;
  }

  @Override
  @SuppressWarnings("unchecked") // Only elements of type E are ever stored.
  public E get(int index) {
    return (E) chunks[Objects.checkIndex(index, size) / CHUNK][index % CHUNK];
  }

  @Override
  public int size() {
    return size;
  }
}
