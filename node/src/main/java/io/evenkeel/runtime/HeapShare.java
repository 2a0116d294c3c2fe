package io.evenkeel.runtime;

/**
 * The large uses of a node's heap. Their limits add up to more than the heap, since few are ever
 * full at once. So on a server each tells the one {@link HeapBudget} what it holds, and those that
 * can <em>yield</em> get less room while the others hold much. Thread-safe.
 */
public enum HeapShare {
  // Each has at most one byte in so many, and perhaps at most so many MiB.
  FOLDS(4, 192),
  ANALYZERS(5),
  LARGE_ANSWERS(16),
  LARGE_PLANS(8),
  /** One search at a time may overdraw it. */
  WORKING_MEMORY(16),
  KEYWORD_NOTES(16),
  /** A cache that the collector may take back. */
  SCRIPTS(32),
  ARRIVING_MESSAGES(3),
  PINNED_PLACES(10),

  // These yield, down to one byte in the last figure.
  DELTAS(5, Integer.MAX_VALUE, 16),
  UNINDEXED_CHANGES(3, 144, 10),
  UNCOUNTED_CHANGES(12, Integer.MAX_VALUE, 24),
  UNLOGGED_WRITES(16, 32, 64),
  REPLACED_VERSIONS(16, 64, 64),

  /** A cache that is always full, so its room is set aside. */
  KNOWN_WORDS(12, 48, 12),

  // A router's, which fit beside its analyzers and answers whatever they hold.
  REQUESTS(4),
  /** For each of its four loops that merge answers. */
  GLOSSARY_COPIES(40),
  CACHED_LISTINGS(4);

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final HeapBudget BUDGET = new HeapBudget(HEAP_BYTES);

  private final int mostOneIn;
  private final int mostMebibytes;
  private final int leastOneIn;

  HeapShare(int mostOneIn) {
    this(mostOneIn, Integer.MAX_VALUE);
  }

  HeapShare(int mostOneIn, int mostMebibytes) {
    this(mostOneIn, mostMebibytes, 0);
  }

  HeapShare(int mostOneIn, int mostMebibytes, int leastOneIn) {
    this.mostOneIn = mostOneIn;
    this.mostMebibytes = mostMebibytes;
    this.leastOneIn = leastOneIn;
  }

  /** Its limit in this process while the budget has room. */
  public long mostBytes() {
    return mostOf(HEAP_BYTES);
  }

  /** Notes that it holds that much more, or less if the number is negative. */
  public void add(long bytes) {
    BUDGET.add(this, bytes);
  }

  /** Notes that one that yields holds that much in all, and returns its limit at this moment. */
  public long limitWhileHolding(long bytes) {
    return BUDGET.limitWhileHolding(this, bytes);
  }

  long mostOf(long heapBytes) {
    return Math.min(heapBytes / mostOneIn, (long) mostMebibytes << 20);
  }

  /** What is set aside for it, whatever the others hold. */
  long leastOf(long heapBytes) {
    return leastOneIn == 0 ? 0 : Math.min(heapBytes / leastOneIn, mostOf(heapBytes));
  }
}
