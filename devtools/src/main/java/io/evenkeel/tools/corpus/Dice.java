package io.evenkeel.tools.corpus;

import java.util.List;
import java.util.SplittableRandom;

/** A random stream named by a seed, a purpose and a number. Confined to one thread. */
final class Dice {
  /** Keeps streams with the same seed and number apart. */
  enum Purpose {
    WORDS(1),
    TOPIC(2),
    TOWNS(3),
    UPLOAD(4),
    LISTING(5),
    TEXT(6),
    EMPLOYER(7),
    BOILERPLATE(8),
    EDIT(9),
    WRITE(10),
    SEARCH(11),
    RETOUCH(12),
    BODY(13),
    POPULARITY(14),
    POPULAR_SEARCH(15);

    private final int salt;

    Purpose(int salt) {
      this.salt = salt;
    }
  }

  private final SplittableRandom random;

  Dice(long seed, Purpose purpose, long number) {
    random = new SplittableRandom(scramble(scramble(scramble(seed) + purpose.salt) + number));
  }

  static long scramble(long value) {
    return new SplittableRandom(value).nextLong();
  }

  long bits() {
    return random.nextLong();
  }

  int below(int bound) {
    return (int) (((bits() >>> 32) * bound) >>> 32);
  }

  long belowLong(long bound) {
    return random.nextLong(bound);
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  /** Bell-shaped around 0, with a standard deviation of 1 and no value beyond 3. */
  double bell() {
    return 2 * (random.nextDouble() + random.nextDouble() + random.nextDouble()) - 3;
  }

  int oneOf(int[] choices) {
    return choices[below(choices.length)];
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }
}
