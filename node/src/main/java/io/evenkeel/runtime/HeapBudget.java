package io.evenkeel.runtime;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Shares three quarters of a heap among the {@link HeapShare}s. The rest is for the collector's
 * young generation and for small things. Thread-safe.
 */
final class HeapBudget {
  private record Account(long leastBytes, long mostBytes, AtomicLong heldBytes) {}

  private final Map<HeapShare, Account> accounts = new EnumMap<>(HeapShare.class);

  /** What is neither held nor set aside. It is negative while some have yet to yield. */
  private final AtomicLong freeBytes = new AtomicLong();

  HeapBudget(long heapBytes) {
    freeBytes.set(heapBytes / 4 * 3);
    for (HeapShare share : HeapShare.values()) {
      long least = share.leastOf(heapBytes);
      accounts.put(share, new Account(least, share.mostOf(heapBytes), new AtomicLong()));
      freeBytes.addAndGet(-least);
    }
  }

  void add(HeapShare share, long bytes) {
    Account account = Objects.requireNonNull(accounts.get(share));
    long before = account.heldBytes.getAndAdd(bytes);
    var _ = freeAfter(account, before, before + bytes);
  }

  long limitWhileHolding(HeapShare share, long bytes) {
    Account account = Objects.requireNonNull(accounts.get(share));
    long free = freeAfter(account, account.heldBytes.getAndSet(bytes), bytes);
    return Math.clamp(
        Math.max(bytes, account.leastBytes) + free, account.leastBytes, account.mostBytes);
  }

  private long freeAfter(Account account, long before, long after) {
    return freeBytes.addAndGet(
        Math.max(before, account.leastBytes) - Math.max(after, account.leastBytes));
  }
}
