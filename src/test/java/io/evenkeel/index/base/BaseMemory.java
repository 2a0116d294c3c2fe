package io.evenkeel.index.base;

import java.lang.foreign.MemorySegment;

/** Lets a test play faulty memory. */
public final class BaseMemory {
  private BaseMemory() {}

  /** The base's copy, which can be written. */
  public static MemorySegment of(Base base) {
    if (!base.file().isCopied()) {
      throw new IllegalStateException(base.path() + " is mapped");
    }
    return MemorySegment.ofAddress(base.file().address()).reinterpret(base.bytes());
  }
}
