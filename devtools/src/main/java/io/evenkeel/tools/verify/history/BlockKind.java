package io.evenkeel.tools.verify.history;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** How a block is written and searched. Its name tells which. */
public enum BlockKind {
  PLAIN,
  /** The cluster chooses the ids. In the history, each listing has the id that its key holds. */
  POSTED,
  /** Searched by a field of its own, which its first write adds to the mapping. */
  DYNAMIC,
  /** The same, but the field is added beforehand, to an object that refuses unknown fields. */
  STRICT,
  /** The same, to an object that ignores unknown fields. */
  LAX,
  /** All that the index holds, while the index is deleted and created again and again. */
  SOLE,
  /** In a second index, behind an alias that moves from one copy of it to the next. */
  ALIASED,
  /** Written by several clients at once, and never searched. */
  RACED;

  private static final Map<String, BlockKind> BY_NAME =
      Arrays.stream(values()).collect(Collectors.toMap(BlockKind::toString, kind -> kind));

  public static BlockKind of(String block) {
    int mark = block.lastIndexOf('_');
    return mark < 0 ? PLAIN : BY_NAME.getOrDefault(block.substring(mark + 1), PLAIN);
  }

  /** A name for a block of this kind. It is still one word. */
  public String block(String stem) {
    return stem + "_" + this;
  }

  public boolean hasOwnField() {
    return this == DYNAMIC || this == STRICT || this == LAX;
  }

  /** The promise that a check counts for, if it is made on a block of this kind. */
  Promise testedBy(Promise check) {
    return switch (this) {
      case PLAIN -> check;
      case POSTED -> Promise.GENERATED;
      case DYNAMIC, STRICT, LAX -> Promise.MAPPED;
      case SOLE -> Promise.RECREATED;
      case ALIASED -> Promise.REINDEXED;
      case RACED -> Promise.ORDERED;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
