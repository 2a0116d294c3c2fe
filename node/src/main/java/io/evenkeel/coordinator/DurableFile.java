package io.evenkeel.coordinator;

import java.lang.foreign.MemorySegment;
import java.util.Iterator;

/** One file. A method that fails throws {@link java.io.UncheckedIOException}. */
public interface DurableFile {
  /**
   * The whole file, which is empty if there is none. It may be larger than the heap, and can still
   * be read after the file has been replaced.
   */
  MemorySegment contents();

  /** Adds to the end. A power loss before {@link #sync} keeps any part of it. */
  void append(byte[] bytes);

  void sync();

  /** Swaps in new contents, all or nothing, and durably. */
  void replace(Iterator<byte[]> parts);

  /** Durably writes another file in the same folder, for an operator to read. */
  void saveBeside(String name, byte[] contents);
}
