package io.evenkeel.snapshot.blob;

import io.evenkeel.runtime.ApiException;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A repository's files, by names with slashes. A file is whole or absent, and durable once written.
 * Every method throws an {@link ApiException} of type {@link #FAILURE} if the storage fails.
 */
public interface Blobs {
  String FAILURE = "repository_exception";

  /** Makes an empty repository of a place that is none yet. A bucket is one as it stands. */
  default void found() {}

  default boolean isFounded() {
    return true;
  }

  void write(String name, byte[] bytes);

  /** The whole file, or null if there is none. */
  byte @Nullable [] read(String name);

  /** Part of a file, or less if it ends early, or null if there is none. */
  byte @Nullable [] read(String name, int offset, int length);

  /** The sizes of all files at any depth under a folder, whose name ends with a slash. */
  NavigableMap<String, Long> list(String folder);

  /** A file that is absent is no error. */
  void delete(String name);

  /** Fails unless this node sees a file that another has written. */
  default void requireShared(String name) {
    if (read(name) == null) {
      throw failure("it does not see [" + name + "], so the repository is not shared by all nodes");
    }
  }

  static ApiException failure(String reason) {
    return new ApiException(500, FAILURE, reason);
  }
}
