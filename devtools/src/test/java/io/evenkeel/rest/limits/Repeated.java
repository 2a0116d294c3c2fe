package io.evenkeel.rest.limits;

import static java.util.stream.Collectors.joining;

import java.util.stream.IntStream;

/** Long texts from short ones. Each {@code #} becomes the number of its copy. */
final class Repeated {
  private Repeated() {}

  static String list(int copies, String item) {
    return joined(copies, item, ",");
  }

  static String words(int copies, String word) {
    return joined(copies, word, " ");
  }

  static String joined(int copies, String item, String separator) {
    return IntStream.range(0, copies)
        .mapToObj(n -> item.replace("#", "" + n))
        .collect(joining(separator));
  }
}
