package io.evenkeel.snapshot.blob;

import java.util.NavigableMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens a repository for each call, so that long work takes up a new key. */
record ReopenedBlobs(Supplier<Blobs> opener) implements Blobs {
  @Override
  public void found() {
    opener.get().found();
  }

  @Override
  public boolean isFounded() {
    return opener.get().isFounded();
  }

  @Override
  public void write(String name, byte[] bytes) {
    opener.get().write(name, bytes);
  }

  @Override
  public byte @Nullable [] read(String name) {
    return opener.get().read(name);
  }

  @Override
  public byte @Nullable [] read(String name, int offset, int length) {
    return opener.get().read(name, offset, length);
  }

  @Override
  public NavigableMap<String, Long> list(String folder) {
    return opener.get().list(folder);
  }

  @Override
  public void delete(String name) {
    opener.get().delete(name);
  }
}
