package io.evenkeel.rest.document;

import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * Reads the stored listings that one request's updates are based on. An update's size does not tell
 * how large its listing is, so it takes as many at a time as the last ones leave room for, and
 * charges them to the request. It blocks.
 */
final class Bases {
  private static final int MOST_BYTES = 4 << 20;
  static final int MOST_UPDATES = 512;

  /** Well within the limit on a response, which must not fail once writes are applied. */
  private static final int MOST_SHOWN_BYTES = 64 << 20;

  /** So many fit in any read. */
  private static final int FEW_UPDATES = 8;

  /** A listing is held as it was read, as it is merged, and as it is analysed. */
  private static final int COPIES = 3;

  private final DocumentClient documents;
  private final MemoryBudget.Claim memory;
  private int most = MOST_UPDATES;
  private long heldBytes;
  private long shownBytes;

  Bases(DocumentClient documents, MemoryBudget.Claim memory) {
    this.documents = documents;
    this.memory = memory;
  }

  /**
   * The listings of the first of these updates, or of all, which are held until {@link #release}.
   * Throws a 429 if the router has no room for them.
   */
  List<ReadResult> read(OpenIndex index, List<PendingAction> updates) {
    if (shownBytes > MOST_SHOWN_BYTES) {
      throw ApiException.overloaded(
          "the response already shows " + shownBytes + " bytes of listings; send the rest again");
    }
    List<ReadResult> read = readSome(index, updates);
    int taken = 0;
    long bytes = 0;
    while (taken < read.size() && bytes < MOST_BYTES) {
      bytes += read.get(taken++) instanceof ReadResult.Found found ? found.listing().bytes() : 0;
    }
    most = Math.clamp((long) MOST_BYTES * taken / Math.max(1, bytes), 1, MOST_UPDATES);

    hold(bytes);
    return List.copyOf(read.subList(0, taken));
  }

  /**
   * Bases the first of the updates, or all, on the listings that were read for them, and returns
   * those. A script's size does not tell how much it adds, so that is charged as it is made.
   */
  List<PendingAction> base(
      List<PendingAction> updates, List<ReadResult> read, OpenIndex from, Indexes indexes) {
    int taken = 0;
    for (long grown = 0; taken < read.size() && grown < MOST_BYTES; taken++) {
      PendingAction job = updates.get(taken);
      ReadResult listing = read.get(taken);
      job.step(() -> job.baseOn(listing, from, indexes, documents::nowNanos));
      long bytes = job.grownBytes();
      if (bytes > 0) {
        job.step(() -> hold(bytes));
        grown += bytes;
      }
    }
    most = taken < read.size() ? taken : most;
    return updates.subList(0, taken);
  }

  private void hold(long bytes) {
    // A refusal by the claim itself would end the whole request, of which some may be applied.
    if (memory.shortfall(COPIES * bytes) > 0) {
      throw MemoryBudget.full();
    }
    heldBytes += COPIES * bytes;
    memory.addRegardless(COPIES * bytes);
  }

  /** Gives back what the last read took, but for the listings that the response is to show. */
  void release(List<PendingAction> updates) {
    long shown = updates.stream().mapToLong(PendingAction::forgetListing).sum();
    shownBytes += shown;
    memory.addRegardless(2 * shown - heldBytes); // Rendering copies them.
    heldBytes = 0;
  }

  private List<ReadResult> readSome(OpenIndex index, List<PendingAction> updates) {
    List<String> ids = updates.stream().limit(most).map(job -> job.action().id()).toList();
    try {
      return documents.read(index.id(), ids, ReadEndpoints.TIMEOUT).join();
    } catch (CompletionException tooLargeTogether) {
      if (ids.size() <= FEW_UPDATES) {
        throw tooLargeTogether;
      }
      most = FEW_UPDATES;
      return readSome(index, updates);
    }
  }
}
