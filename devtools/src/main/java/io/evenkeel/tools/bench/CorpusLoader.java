package io.evenkeel.tools.bench;

import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Loads a part of the corpus in bulk, as fast as the cluster takes it. */
public record CorpusLoader(Target target, Corpus corpus, Part part, int connections) {
  private static final int BATCH = 1_000;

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
    var nextBatch = new AtomicLong(part.index());
    var done = new AtomicLong();
    Runnable worker =
        () -> {
          for (var batch = take(nextBatch); !batch.isEmpty(); batch = take(nextBatch)) {
            sender.send(batch);
            progress.accept(done.addAndGet(batch.size()));
          }
        };
    long start = System.nanoTime();
    try (var threads = Executors.newFixedThreadPool(connections)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
          .limit(connections)
          .toList()
          .forEach(CompletableFuture::join);
    }
    target.refresh();
    return new Loaded(done.get(), Waits.secondsSince(start));
  }

  private List<Write> take(AtomicLong nextBatch) {
    long first = nextBatch.getAndAdd(part.count()) * BATCH;
    return LongStream.range(first, Math.min(first + BATCH, corpus.size()))
        .mapToObj(number -> new Write(Write.Kind.ADD, number, 0))
        .toList();
  }
}
