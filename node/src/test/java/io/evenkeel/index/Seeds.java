package io.evenkeel.index;

import java.util.stream.LongStream;

/** The seeds of this package's property tests. {@code -Dseeds=N} runs more of them. */
public final class Seeds {
  public static final String SOURCE = "io.evenkeel.index.Seeds#all";

  private Seeds() {}

  static LongStream all() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
  }
}
