package io.evenkeel.coordinator;

/** One file. A method that fails throws {@link java.io.UncheckedIOException}. */
public interface DurableFile {
  /** The whole file, which is empty if there is none. */
  byte[] read();

  /** Adds to the end. A power loss before {@link #sync} keeps any part of it. */
  void append(byte[] bytes);

  void sync();

  /** Swaps in new contents, all or nothing, and durably. */
  void replace(byte[] bytes);
}
