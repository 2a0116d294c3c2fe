package io.evenkeel.index.match;

import io.evenkeel.runtime.HeapShare;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all of a server's large searches share. One that finds it full waits, and keeps
 * what it has. So that they cannot all wait for each other, one at a time may overdraw it.
 * Thread-safe.
 */
final class WorkingRoom {
  static final WorkingRoom OF_PROCESS = new WorkingRoom(HeapShare.WORKING_MEMORY.mostBytes());

  private static final long WAIT_MILLIS = 20;

  private final long mostBytes;
  private long takenBytes;
  private @Nullable Object overdrawing;

  WorkingRoom(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
  synchronized boolean tryTake(Object search, long bytes) {
    if (takenBytes + bytes > mostBytes) {
      if (overdrawing != null && overdrawing != search) {
        return false;
      }
      overdrawing = search;
    }
    takenBytes += bytes;
    HeapShare.WORKING_MEMORY.add(bytes);
    return true;
  }

  /** Returns when a search has ended, or after a short time. */
  @SuppressWarnings("WaitNotInLoop") // The caller loops, and looks at its deadline.
  synchronized void awaitChange() throws InterruptedException {
    wait(WAIT_MILLIS);
  }

  /** Call it at the end of a search, with all that it took. */
  @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
  synchronized void giveBack(Object search, long bytes) {
    takenBytes -= bytes;
    HeapShare.WORKING_MEMORY.add(-bytes);
    overdrawing = overdrawing == search ? null : overdrawing;
    notifyAll();
  }
}
