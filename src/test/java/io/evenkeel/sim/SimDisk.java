package io.evenkeel.sim;

import io.evenkeel.coordinator.Disk;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A coordinator's file in memory, which can lose what was not synced. */
public final class SimDisk implements Disk {
  private final ByteArrayOutputStream contents = new ByteArrayOutputStream();
  private int syncedBytes;

  /** Keeps a random part of what was not synced, and may garble its last byte. */
  public void losePower(RandomGenerator random) {
    byte[] kept = Arrays.copyOf(read(), random.nextInt(syncedBytes, contents.size() + 1));
    if (kept.length > syncedBytes && random.nextBoolean()) {
      kept[kept.length - 1] ^= 0x55;
    }
    replace(kept);
  }

  @Override
  public byte[] read() {
    return contents.toByteArray();
  }

  @Override
  public void append(byte[] bytes) {
    contents.writeBytes(bytes);
  }

  @Override
  public void sync() {
    syncedBytes = contents.size();
  }

  @Override
  public void replace(byte[] bytes) {
    contents.reset();
    append(bytes);
    sync();
  }

  @Override
  public String toString() {
    return "the simulated disk";
  }
}
