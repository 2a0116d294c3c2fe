package io.evenkeel.tools.bench;

import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Loads a part of the corpus in bulk, as fast as the cluster takes it. The connections of all parts
 * are dealt out among the URLs, and each keeps to its own while that replies, so a slow router gets
 * fewer bulks.
 *
 * @param bulk the most listings in one request
 */
public record CorpusLoader(Target target, Corpus corpus, Part part, int connections, int bulk) {
  /** The parts take turns at so many listings. */
  public static final int BATCH = 1_000;

  /**
   * A small index can grow only by a part of itself at a time, so bulks that are larger than a
   * batch begin once so many times as many listings are stored as would be in flight.
   */
  private static final int STORED_PER_IN_FLIGHT = 4;

  /** The time runs until the listings are searchable. */
  public record Loaded(long listings, double seconds) {
    public double perSecond() {
      return listings / seconds;
    }
  }

  /** Tells {@code progress}, from any thread, how many listings are acknowledged so far. */
  public Loaded load(LongConsumer progress) {
    if (part.whole()) {
      target.awaitGreen(); // A part may start late, into a cluster that the others keep busy.
    }
    var sender = new VersionedSender(target, corpus, Trouble.NONE);
    var next = new AtomicLong();
    var done = new AtomicLong();
    IntConsumer worker =
        firstUrl -> {
          int url = firstUrl;
          for (var some = take(next, done); !some.isEmpty(); some = take(next, done)) {
            url = sender.sendFrom(url, some);
            progress.accept(done.addAndGet(some.size()));
          }
        };
    long start = System.nanoTime();
    try (var threads = Executors.newFixedThreadPool(connections)) {
      IntStream.range(0, connections)
          .map(connection -> connection * part.count() + part.index())
          .mapToObj(url -> CompletableFuture.runAsync(() -> worker.accept(url), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
    target.refresh();
    return new Loaded(done.get(), Waits.secondsSince(start));
  }

  /** {@code next} counts this part's listings alone. */
  private List<Write> take(AtomicLong next, AtomicLong done) {
    long size = Math.min(bulk, Math.max(BATCH, done.get() / STORED_PER_IN_FLIGHT / connections));
    long first = next.getAndAdd(size);
    return LongStream.range(first, first + size)
        .map(own -> (own / BATCH * part.count() + part.index()) * BATCH + own % BATCH)
        .takeWhile(number -> number < corpus.size())
        .mapToObj(number -> new Write(Write.Kind.ADD, number, 0))
        .toList();
  }
}
