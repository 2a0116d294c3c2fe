package io.evenkeel.sim;

import io.evenkeel.coordinator.DurableFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A coordinator's file in memory, which can lose what was not synced. */
public final class SimDisk implements DurableFile {
  private final ByteArrayOutputStream contents = new ByteArrayOutputStream();
  private final Map<String, String> beside = new TreeMap<>();
  private int syncedBytes;
  private boolean full;

  /** While it is full, an append is torn, and a sync or a replacement fails. */
  public void fill(boolean isFull) {
    full = isFull;
  }

  /** Swaps the contents behind the coordinator's back. */
  public void restore(byte[] bytes) {
    contents.reset();
    contents.writeBytes(bytes);
    syncedBytes = bytes.length;
  }

  private void failIfFull() {
    if (full) {
      throw new UncheckedIOException(new IOException("no space left"));
    }
  }

  /** Keeps a random part of what was not synced, and may garble its last byte. */
  public void losePower(RandomGenerator random) {
    byte[] kept = Arrays.copyOf(read(), random.nextInt(syncedBytes, contents.size() + 1));
    if (kept.length > syncedBytes && random.nextBoolean()) {
      kept[kept.length - 1] ^= 0x55;
    }
    restore(kept);
  }

  @Override
  public MemorySegment contents() {
    return MemorySegment.ofArray(read());
  }

  public byte[] read() {
    return contents.toByteArray();
  }

  @Override
  public void append(byte[] bytes) {
    contents.write(bytes, 0, full ? bytes.length / 2 : bytes.length);
    failIfFull();
  }

  @Override
  public void sync() {
    failIfFull();
    syncedBytes = contents.size();
  }

  @Override
  public void replace(Iterator<byte[]> parts) {
    var whole = new ByteArrayOutputStream();
    parts.forEachRemaining(whole::writeBytes);
    replace(whole.toByteArray());
  }

  public void replace(byte[] bytes) {
    failIfFull();
    restore(bytes);
  }

  @Override
  public void saveBeside(String name, byte[] bytes) {
    failIfFull();
    beside.put(name, new String(bytes, StandardCharsets.UTF_8));
  }

  /** The files that were saved beside it, by name. */
  public Map<String, String> beside() {
    return beside;
  }

  @Override
  public String toString() {
    return "the simulated disk";
  }
}
