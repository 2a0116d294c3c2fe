package io.evenkeel.index.shelf;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The disk or the memory has no room for a fold. Nothing is wrong with the listings or with the
 * other files.
 */
public final class NoRoomException extends IOException {
  private static final long serialVersionUID = 1;

  NoRoomException(@Nullable Throwable cause) {
    super("the disk or the memory has no room for a file of the search index", cause);
  }
}
