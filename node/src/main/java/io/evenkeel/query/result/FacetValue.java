package io.evenkeel.query.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The key of a terms bucket. It remembers its number in the {@link Glossary} that saw it last, so
 * an index that keeps one for each of its values writes a bucket without hashing anything.
 * Thread-safe, and equal by its text.
 */
public final class FacetValue {
  private final byte[] utf8;

  /** A glossary's serial number in the high half, and this value's number there in the low. */
  volatile long numbering;

  // Threads may each decode it, and all get the same.
  private @Nullable String text;

  /** The array must not change afterwards. */
  public FacetValue(byte[] utf8) {
    this.utf8 = utf8;
  }

  public static FacetValue of(String text) {
    return new FacetValue(text.getBytes(UTF_8));
  }

  /** Not a copy. */
  public byte[] utf8() {
    return utf8;
  }

  @Override
  public String toString() {
    String known = text;
    if (known == null) {
      known = new String(utf8, UTF_8);
      text = known;
    }
    return known;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FacetValue value && Arrays.equals(utf8, value.utf8);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(utf8);
  }
}
