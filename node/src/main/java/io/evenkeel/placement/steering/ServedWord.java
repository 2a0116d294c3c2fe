package io.evenkeel.placement.steering;

import io.evenkeel.schema.WordKeys;

/** The listings with a word that one server serves. The word may be that of every listing. */
public record ServedWord(int server, long word) {
  /** Whether an index with that word space can have any. */
  public boolean isIn(int space) {
    return word == SteeredWords.EVERY_LISTING || WordKeys.spaceOf(word) == space;
  }
}
