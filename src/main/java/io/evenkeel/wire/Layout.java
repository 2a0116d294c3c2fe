package io.evenkeel.wire;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How values of one type are laid out. Every value takes at least one byte. */
interface Layout {
  void write(ByteWriter out, @Nullable Object value);

  @Nullable Object read(ByteReader in);

  /** Spells the layout out. A class in {@code seen} is only named, so recursive types end. */
  String describe(Set<Class<?>> seen);
}
