package io.evenkeel.wire;

import org.jspecify.annotations.Nullable;

/**
 * How values of one type are laid out. Every value takes at least one byte. It is public only for
 * the classes that {@link RecordCode} makes.
 */
public interface Layout {
  void write(ByteWriter out, @Nullable Object value);

  @Nullable Object read(ByteReader in);

  /** Spells the layout out. */
  String describe(Description of);
}
