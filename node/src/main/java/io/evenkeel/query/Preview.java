package io.evenkeel.query;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import java.io.OutputStream;

/**
 * Keeps none of what is written to it, but refuses what no response could hold. Between writes it
 * lets other virtual threads run, and asks whether the search is still wanted.
 */
final class Preview extends OutputStream {
  private final Runnable requireWanted;
  private long bytes;

  Preview(Runnable requireWanted) {
    this.requireWanted = requireWanted;
  }

  @Override
  public void write(int one) {
    count(1);
  }

  @Override
  public void write(byte[] some, int offset, int length) {
    count(length);
  }

  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread's yield does hand over its carrier.
  private void count(int more) {
    bytes += more;
    if (bytes > MemoryBudget.MOST_RESPONSE_BYTES) {
      throw ApiException.badRequest(
          "the response would be larger than %d bytes; ask for fewer buckets or aggregations"
              .formatted(MemoryBudget.MOST_RESPONSE_BYTES));
    }
    requireWanted.run();
    if (Thread.currentThread().isVirtual()) {
      Thread.yield();
    }
  }
}
