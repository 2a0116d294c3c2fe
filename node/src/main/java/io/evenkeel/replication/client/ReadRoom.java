package io.evenkeel.replication.client;

import io.evenkeel.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * The reads' part of a router's {@link MemoryBudget}. A read is charged what it is likely to bring
 * before any server is asked, so replies never come faster than they can be held.
 *
 * <p>A read that does not fit waits, but only for other reads, which end soon. The rest of the
 * budget may be held by the very requests that wait here, so a read that needs any of that gets a
 * 429 at once. Confined to the reads' loop.
 */
final class ReadRoom {
  /** A read asks for this part of the budget at a time, so a guess refuses none that could fit. */
  private static final int GUESSES_IN_BUDGET = 4;

  private final MemoryBudget budget;
  private final List<PendingRead> waiting = new ArrayList<>();
  private long heldBytes;

  ReadRoom(MemoryBudget budget) {
    this.budget = budget;
  }

  /** What one read holds. */
  final class Place {
    private final MemoryBudget.Claim claim;
    private long bytes;

    private Place(MemoryBudget.Claim claim) {
      this.claim = claim;
    }

    /** Whether it may wait for that many bytes at once. */
    boolean mayExpect(long likelyBytes) {
      return likelyBytes <= largestGuess();
    }

    /** Grows to that size if it is smaller, or throws the budget's refusal. */
    void hold(long atLeast) {
      if (atLeast > bytes) {
        claim.add(atLeast - bytes);
        heldBytes += atLeast - bytes;
        bytes = atLeast;
      }
    }

    void leave() {
      claim.addRegardless(-bytes);
      heldBytes -= bytes;
      bytes = 0;
    }
  }

  private long largestGuess() {
    return budget.capacityBytes() / GUESSES_IN_BUDGET;
  }

  void enqueue(PendingRead read) {
    waiting.add(read);
  }

  /**
   * Gives a place to each waiting read that need wait no longer, the oldest first, and returns
   * those.
   */
  List<PendingRead> admit() {
    if (waiting.isEmpty()) {
      return List.of();
    }
    List<PendingRead> candidates = List.copyOf(waiting);
    List<PendingRead> admitted = new ArrayList<>(candidates.size());
    waiting.clear();
    for (PendingRead read : candidates) {
      if (read.done.isDone()) {
        continue;
      }
      long guess = Math.min(read.likelyBytes(), largestGuess());
      long shortfall = read.payer.shortfall(guess);
      if (shortfall > 0 && shortfall <= heldBytes) {
        waiting.add(read);
      } else {
        read.start(new Place(read.payer), guess);
        admitted.add(read);
      }
    }
    return admitted;
  }
}
