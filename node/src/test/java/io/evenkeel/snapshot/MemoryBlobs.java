package io.evenkeel.snapshot;

import io.evenkeel.snapshot.blob.Blobs;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A repository in memory. */
public class MemoryBlobs implements Blobs {
  public final NavigableMap<String, byte[]> files = new ConcurrentSkipListMap<>();

  @Override
  public void write(String name, byte[] bytes) {
    files.put(name, bytes);
  }

  @Override
  public byte[] read(String name) {
    return files.get(name);
  }

  @Override
  public byte[] read(String name, int offset, int length) {
    byte[] all = files.get(name);
    return all == null
        ? null
        : Arrays.copyOfRange(
            all, Math.min(offset, all.length), Math.min(offset + length, all.length));
  }

  @Override
  public NavigableMap<String, Long> list(String folder) {
    var sizes = new TreeMap<String, Long>();
    files
        .subMap(folder, folder + Character.MAX_VALUE)
        .forEach((name, bytes) -> sizes.put(name, (long) bytes.length));
    return sizes;
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }
}
