package io.evenkeel.pinned;

import io.evenkeel.runtime.Platform;
import io.evenkeel.wire.Hashes;

/**
 * A view's id says whose it is, so every server that has a pin knows that too. From the top it has
 * a hash of the user's name, random bits, and a 1 for a point in time or a 0 for a scroll. Release
 * 0.3.0 drew all but the last bit, so its views are nobody's.
 */
public final class ViewIds {
  private static final int OWNER_BITS = 27;
  private static final int OWNER_SHIFT = Long.SIZE - OWNER_BITS;

  private ViewIds() {}

  static long draw(String user, boolean pointInTime) {
    long random = Platform.random().nextLong() >>> OWNER_BITS;
    return (long) ownerOf(user) << OWNER_SHIFT | (random & ~1L) | (pointInTime ? 1 : 0);
  }

  static int ownerOf(String user) {
    return ownerOf(Hashes.of(user));
  }

  static int ownerOf(long view) {
    return (int) (view >>> OWNER_SHIFT);
  }

  static boolean isPointInTime(long view) {
    return view % 2 != 0;
  }

  public static boolean isOf(String user, long view) {
    return ownerOf(view) == ownerOf(user);
  }
}
