package io.evenkeel.schema.analysis;

import io.evenkeel.runtime.HeapShare;
import java.lang.ref.Cleaner;
import java.lang.ref.SoftReference;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.jspecify.annotations.Nullable;

/**
 * A stored definition's analyzers that are slow to build, or do not fit in the part of the heap
 * which all definitions share. They are built at their first use. If they have no room, the
 * collector may take them, and they are built again at their next. Thread-safe.
 */
final class SpareAnalyzers {
  /** Analyzers that weigh no more than this need no room. */
  private static final long SMALL_BYTES = 64 << 10;

  private static final Semaphore ROOM_KIBIBYTES =
      new Semaphore((int) Math.min(HeapShare.ANALYZERS.mostBytes() / 1024, 1 << 30));

  private static final Cleaner CLEANER = Cleaner.create();

  /** Building takes more of the heap than the result does, so it is done one at a time. */
  private static final Object REBUILDING = new Object();

  private final Supplier<Analyzers> build;
  private volatile Supplier<@Nullable Analyzers> held = () -> null;

  /** Negative until they have been built. */
  private volatile long bytes = -1;

  SpareAnalyzers(Supplier<Analyzers> build) {
    this.build = build;
  }

  /** Blocks until they have been built once, and gives their {@link Analyzers#bytes}. */
  long weigh() {
    return bytes < 0 ? rebuild().bytes() : bytes;
  }

  /** Takes room for them until they are collected. Returns false if there is not enough. */
  static boolean takeRoom(Analyzers built) {
    int kibibytes = (int) Math.min(built.bytes() >> 10, Integer.MAX_VALUE);
    if (built.bytes() <= SMALL_BYTES) {
      return true;
    } else if (!ROOM_KIBIBYTES.tryAcquire(kibibytes)) {
      return false;
    }
    HeapShare.ANALYZERS.add(1024L * kibibytes);
    CLEANER.register(
        built,
        () -> {
          HeapShare.ANALYZERS.add(-1024L * kibibytes);
          ROOM_KIBIBYTES.release(kibibytes);
        });
    return true;
  }

  /** What stands for one of them, without keeping it on the heap. */
  Analyzer standIn(Function<Analyzers, Analyzer> which) {
    return new DelegatingAnalyzerWrapper(Analyzer.GLOBAL_REUSE_STRATEGY) {
      @Override
      protected Analyzer getWrappedAnalyzer(String field) {
        Analyzers all = held.get();
        return which.apply(all == null ? rebuild() : all);
      }
    };
  }

  private Analyzers rebuild() {
    Budget.beforeWaiting();
    synchronized (REBUILDING) {
      Analyzers meanwhile = held.get();
      if (meanwhile != null) {
        return meanwhile;
      }
      Analyzers built = build.get();
      held = takeRoom(built) ? () -> built : new SoftReference<>(built)::get;
      bytes = built.bytes();
      return built;
    }
  }
}
